# If the seeder's agent has woven a method that has an intrinsic, shared code skips what was woven into it (open)

**Found by** a model tester, at 160ad050.

**Promises:** B1, J1. **Severity:** wrong answer. Plain `java` shows it too, but only once it is hot. The known issues do not list it.

**Trigger.** An agent weaves a JDK method that has an intrinsic, here `Math.abs`, in the seeder and the instance alike. From its third call, the caller's shared code skips what was woven in, and prints `shard -2` for `shard 0`.

**Cause.** A redefined method keeps its intrinsic. `capture/Bets.claimIntrinsic` claims the woven bytecode, which the instance has too, and never asks whether the method is still the JDK's own. `capture/Builders.skippedIn` asks that only for builders and `String`.

**Seen:** 4 of 4, on JDK 25 and 21. The control, a woven method with no intrinsic: 0 of 4.

**Test.** `faults/claims/woven-intrinsic-skips-its-advice`, an expected failure.
