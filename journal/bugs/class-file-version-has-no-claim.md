# A class file's version had no claim

**Found by** a model tester, at e0f0cbc.

**Showed as.** Shared code wrote a final field outside its initializer, which the instance's newer class file forbids.

**Cause.** The VM checks that when it resolves the field, by the version, and no digest covered the version.

**Fix.** It is part of a class's shape.

**Cost.** None.

**Test.** `faults/claims/class-file-version-has-no-claim`.
