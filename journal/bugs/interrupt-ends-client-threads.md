# One interrupt ended the client

**Found by** a model tester, at e0f0cbc.

**Showed as.** After a service had interrupted all threads, no entry came, and `cache_reachable` stayed 1.

**Cause.** Every loop ended on `InterruptedException`. Several also ended on an `OutOfMemoryError`, and a call that could not post its last event left its owner waiting for ever.

**Fix.** The loops end only when the client is closed. A call that meets an error fails like any other, counts in `cache_client_failures`, and in the end clears `cache_reachable`.

**Cost.** An interrupt makes the request under way start again.

**Test.** `faults/client/interrupt-ends-client-threads`, `faults/seeder/interrupt-ends-a-seeders-publisher` (from a later model tester, for the publisher) and `FollowTest.threads_*`.
