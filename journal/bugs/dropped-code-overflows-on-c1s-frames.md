# A recursion overflowed on C1's frames once its shared code was dropped

**Found by** a model, as what [an earlier fix](dropped-code-overflows-a-recursion.md) left. Another model wrote the case.

**Showed as.** With `-Xss256k`, an instance walked 2,000 levels. After a revoke and some short walks, the same walk threw `StackOverflowError`. The method has 400 values in a branch that never runs.

**Cause.** C1's code reported only each thousandth call, so the stack was full before the thread learned that it must wait for C2.

**Fix.** A hook in C1 gives a method a shorter period, so that its locals and operands take at most 128 KB between two reports. That holds for any method, since C1 may compile one before it is inlined in shared code. A lower `Tier3InvokeNotifyFreqLog` would have slowed all of C1's code.

**Left.** The interpreter reports each 128th call. A sooner report would not help there, as C2 needs a profile to leave out the large branch.

**Cost.** No entry is refused. C1's profiling code for a method with 17 to 32 locals and operands enters the VM at each 512th call, and so on. That was not timed.

**Test.** `faults/stack/dropped-code-overflows-on-c1s-frames`, which failed before the fix.
