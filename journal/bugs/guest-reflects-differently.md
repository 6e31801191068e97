# A guest's reflection differed from `java`'s

**Found by** a model tester.

**Showed as.** A guest could construct `Math`, `StrictMath`, `System`, `Arrays` and `Objects`. `Enum.valueOf`, `Class.forName` of an array and `newInstance` threw with other messages. None of it depended on the cache.

**Cause.** Those classes had default constructors, and the messages were approximations.

**Fix.** The constructors are private. The messages are JDK 25's, and an enum's canonical name comes from its table of nested classes.

**Cost.** None.

**Test.** `faults/small/guest-reflects-differently`, which failed without the fix.
