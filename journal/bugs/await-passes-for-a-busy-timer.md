# `await` passes for a busy timer (open)

**Found by** a model developer, as the limit of [an earlier fix](await-passes-for-idle-seeder.md).

**Shows as.** A seeder with no traffic matures on a timer that keeps half a core busy.

**Cause.** Work of that size counts as serving, whichever thread does it.

**Why it stays.** The case's control does its real work on the same timer, with the same pauses. Only the meaning of the task differs.

**What failed.** Leaving out the threads of every `ScheduledThreadPoolExecutor`. The control then stayed at 0%, so a service that works from a timer could never be rolled out.

**Test.** `faults/await-passes-for-a-busy-timer`, which is expected to fail.
