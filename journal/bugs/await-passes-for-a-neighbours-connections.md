# `await` passed for a neighbour's connections

**Found by** a model tester, in [an earlier fix](await-passes-for-timer-on-event-loop.md).

**Showed as.** A seeder that never got a request matured on a timer of its event loop, if that logged and another program on the host took connections.

**Cause.** A connection that comes and goes between two looks leaves only a count for the whole network namespace. That and any write of the process passed for a request.

**Fix.** One of the service's threads must also have read, or have written an event loop's wake-up and nothing else; or a thread must have started.
No count is tied to the listener, so housekeeping that does one of these three times a second, beside a neighbour, is still [taken for traffic](await-passes-for-a-timer-that-reads.md).

**Cost.** A server that reads with `recv`, and accepts on the same thread or on one that logs, counts only those short connections that a look finds open.

**What failed.** Leaving out the reads of timers' threads. A server on a scheduled pool then stayed at 0%: `faults/seeding/await-misses-a-scheduled-pool`.

**Test.** `faults/seeding/await-passes-for-a-neighbours-connections`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
