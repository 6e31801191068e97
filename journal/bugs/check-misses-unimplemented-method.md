# check passed a plugin that lacks a method

**Found by** a model tester, at e0f0cbc.

**Showed as.** "Problems: 0", and then `AbstractMethodError` at the first call.

**Cause.** `ClassCheck` resolved names, but never selected a target.

**Fix.** For each concrete class it selects every abstract method of its supertypes.

**Cost.** None measured.

**Test.** `faults/small/check-misses-unimplemented-method`.
