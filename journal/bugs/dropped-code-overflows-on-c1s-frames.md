# A recursion overflows on C1's frames once its shared code is dropped (open)

**Found by** a model, as what [an earlier fix](dropped-code-overflows-a-recursion.md) left. Another model wrote the case.

**Shows as.** With `-Xss256k`, an instance walked 2,000 levels. After a revoke and some short walks, the same walk threw `StackOverflowError`. The method has 400 values in a branch that never runs.

**Cause.** C1's code reports only each thousandth call, so the stack can be full before the thread learns that it must wait for C2. The case does not cover a seeder that goes back to profiling.

**Test.** `faults/stack/dropped-code-overflows-on-c1s-frames`, an expected failure.
