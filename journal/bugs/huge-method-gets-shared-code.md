# A method that plain java never compiles ran shared code

**Found by** a model tester, at e0f0cbc.

**Showed as.** A method of over 8,000 bytes lost its exceptions' messages, which plain `java` keeps for ever.

**Cause.** HotSpot tests a method's size in its policy, which neither a seeder's last compiles nor an install went through.

**Fix.** `Exclusions` has that test, so `SameBytecode` fails for such a method while `DontCompileHugeMethods` is on.

**Cost.** Such methods are interpreted, as under plain `java`.

**Test.** `faults/claims/huge-method-gets-shared-code`.
