# Shared code kept an intrinsic whose function an agent had swapped

**Found by** a model tester, as what [the fix for `RegisterNatives`](intrinsic-is-bound-anew.md) had left.

**Showed as.** An agent swapped the function of `System.currentTimeMillis` in JVMTI's event for bindings. The interpreter called that, and shared code read the real clock.

**Cause.** `SameBytecode` looked at the function only if `heap.so` had seen a library being bound. The event comes after that look.

**Fix.** It always looks.

**Left.** [A method that is first bound after the code has gone in](intrinsic-is-swapped-late.md), which has since been fixed.

**Cost.** One `dladdr` for each claim on a native method with an intrinsic, now in every service. We did not time it.

**Test.** `faults/claims/agent-swaps-an-intrinsics-function`, which we saw fail without the fix.
