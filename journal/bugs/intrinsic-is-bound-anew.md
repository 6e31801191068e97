# Shared code kept an intrinsic whose native method was bound anew

**Found by** a model that listed [the facts with no claim](../unclaimed-facts.md).

**Showed as.** A library gave `System.currentTimeMillis` a function of its own by `RegisterNatives`. The interpreter called that, and shared code read the real clock. Plain `java` does so too once it has compiled the caller.

**Cause.** `SameBytecode` compared only instructions, and a native method has none.

**Fix.** That claim fails for a native method with an intrinsic whose function lies in a foreign library. A later `RegisterNatives` for such a method discards all shared code, and the claims are checked anew.

**Left.** A function that an agent [swaps](agent-swaps-an-intrinsics-function.md) once the code has gone in, and one that lies in no library.

**Cost.** One `dladdr` for each such claim, in a service that has bound a library.

**Test.** `faults/claims/intrinsic-is-bound-anew`, whose two orders we saw fail without the fix.
