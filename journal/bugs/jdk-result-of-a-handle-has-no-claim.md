# Shared code trusts the shape of a JDK class that a handle returns, with no claim: a wrong instanceof if an agent's option adds an interface to it (open)

**Found by** a model tester, at 160ad050.

**Promises:** B1, B3, J5. **Severity:** wrong answer. Plain `java` is right, cold or hot, as its compiler sees the real class. The trigger is rare.

**Trigger.** An agent's option, which the fingerprint ignores, decides whether a JDK class gets one more interface. Code calls a JDK method through a `--public` handle, does not inline it, and tests the result with `instanceof`. No instruction names the result's final class. Shared code keeps the seeder's `false`. A direct call is rightly refused.

**Cause.** `capture/Bets.claimClasses` skips trusted classes of the JDK, and the descriptors of the JDK's methods. So `handle-result-class-has-no-claim` is still open for those, although agents change their shapes. `claimFieldTypes` has the same exception.

**Seen:** 4 of 4, on JDK 25 and 21. The control, with the seeder's option: 0 of 4.

**Test.** `faults/claims/jdk-result-of-a-handle-has-no-claim`, an expected failure.
