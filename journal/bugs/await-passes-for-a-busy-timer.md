# `await` passed for a busy timer

**Found by** a model developer, as the limit of [an earlier fix](await-passes-for-idle-seeder.md).

**Showed as.** A seeder with no traffic matured on a timer that kept half a core busy.

**Cause.** Work of that size counted as serving, whichever thread did it and whatever it worked on.

**Fix.** It counts only if [input came](await-passes-for-timer-on-event-loop.md). The threads of a `Timer` or a `ScheduledThreadPoolExecutor` count only while they read, or input keeps coming.

**Cost.** A service that makes its own load, or gets it through shared memory, matures only if it never pauses.

**What failed.** Leaving out those threads altogether. A service that works from a timer then stayed at 0%.

**Test.** `faults/seeding/await-passes-for-a-busy-timer`, `TrafficTest`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
