# `await` passes for a busy timer that reads (open)

**Found by** a model developer, as the limit of [an earlier fix](await-passes-for-a-busy-timer.md).

**Shows as.** A seeder with no traffic matures on a timer that keeps reloading a large file.

**Cause.** Work on input counts as serving. So does a thread of the service's own that computes without pause.

**Why no fix is possible.** The case runs the same code on the same file as the control of `faults/await-passes-for-a-busy-timer`, which takes its orders that way and must pass. Only the names differ.
Likewise a loop that keeps house without pause is the server of `faults/await-passes-after-a-build-step`.

**Test.** `faults/await-passes-for-a-timer-that-reads`, which is expected to fail.
