# `dontinline` missed a method that calls itself through a handle

**Found by** a model, as a lead in [the fix for that option](dontinline-is-ignored.md).

**Showed as.** An instance that kept a method from being inlined took code in which it was inlined in itself.

**Cause.** A method counted as inlined in itself only if it had a call of its own name.

**Fix.** It also counts if a handle that C2 took for a constant leads to it.

**Cost.** None without that option.

**Test.** `faults/claims/dontinline-misses-a-handle`.
