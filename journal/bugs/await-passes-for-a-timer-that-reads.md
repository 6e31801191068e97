# `await` passes for a busy timer that reads

**Found by** a model developer, as the limit of [an earlier fix](await-passes-for-a-busy-timer.md).

**Shows as.** A seeder with no traffic matures on a timer that keeps reloading a large file.

**Cause.** Work on input counts as serving. So does a thread of the service's own that computes without pause.

**No fix is possible.** The case runs the same code on the same file as the control of `faults/seeding/await-passes-for-a-busy-timer`, which takes its orders that way and must pass. Only the names differ.
Likewise a loop that keeps house without pause is the server of `faults/seeding/await-passes-after-a-build-step`.
A long boot is such a loop too, for as long as it runs.

**A related limit.** Housekeeping that logs, and reads, wakes an event loop or starts a thread, three times a second, counts while [another program takes connections](await-passes-for-a-neighbours-connections.md).
Without that guess, servers with short connections never matured. What is left to try is to count the service's calls of `accept`, which takes a hook in the C library.

**Test.** `faults/seeding/await-passes-for-a-timer-that-reads`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
