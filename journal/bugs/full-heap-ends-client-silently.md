# A moment of full heap ended the agent in silence

**Found by** a model tester, at e0f0cbc.

**Showed as.** The instance never took code again, logged nothing, and reported `cache_reachable 1` for ever.

**Cause.** An `OutOfMemoryError` ended the gate's thread, and the metrics kept their last sample.

**Fix.** The error may have cut any change to the receiver's tables short, so `Work` drops them and the client, waits until the heap has room, and starts both anew.
Installed code stays. Meanwhile the metrics say `cache_reachable 0`. A seeder's hooks cannot be set twice, so it ends, as does a gate that meets any other
failure. That is said once, when there is heap to say it, and the metrics show it. `Room` reads the heap's counts. Once the heap has been full it also tries an allocation now and then, as a quiet service may not collect its garbage.

**Cost.** The pack is fetched again, and some native tables are not freed. Each wait is twice as long as the last, which bounds both.

**Left.** The service's `main` still got an `OutOfMemoryError` now and then, which was [another bug](agent-uses-up-the-overhead-limit.md).

**Test.** `faults/client/full-heap-ends-client-silently`, and for a seeder `faults/seeder/seeder-runs-out-of-room`.
