# Shared code kept an intrinsic that got another function later

**Found by** a model, as what [the fix for an early swap](agent-swaps-an-intrinsics-function.md) had left.

**Showed as.** An agent gave `Float.intBitsToFloat` a function of its own in JVMTI's event for bindings. Plain `java` printed 42, and an instance 3.

**Cause.** We had thought of a race, but there is none. Such a method is bound at its first call, and shared code never makes that call, so the event never came.

**Fix.** While an agent listens to that event, `SameBytecode` waits until the method is bound. Hooks discard all shared code when an agent begins to listen, or when a library unbinds such a method. A function that lies in no library now counts as foreign too, except behind `Unsafe`, where ours lie.

**Not built.** To wait for the binding in every JVM needs no hooks, but would keep each entry out that has such a call on a path that a young process has not taken.

**Left.** If only shared code has made the first call, an agent that listens later can still swap the method, where plain `java` had bound it before.

**Cost.** Three hooks. Beside such an agent, an entry waits for the first call of each native intrinsic that the JDK does not register.

**Test.** `faults/claims/intrinsic-is-swapped-late`, whose three orders we saw fail without the fix.
