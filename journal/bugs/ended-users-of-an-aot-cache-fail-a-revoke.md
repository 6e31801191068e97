# Ended users of an AOT cache failed its revoke for an hour

**Found by** CI, where `revoke-misses-instances-of-an-aot-cache` failed once. A model traced it.

**Showed as.** After the restart that `revoke` asks for, it still exited with 1: an instance "has fallen silent within the last hour". Of eight instances that exited, six were counted so. The case failed in two of four runs under `checks.stall`.

**Cause.** `BuildWatch` never handed its connection back, so it hung up in order after each answer. For a revoked build it then pauses for a second. A node sees an end only as the reset of an open connection, and so missed an exit in that pause. The question of `prepare --fetch` hung up in the same way. The first guess, the launcher's 100 ms, was wrong.

**Fix.** The watch keeps its connection. The question of `--fetch` says at once that it ends, so it does not count even if it gives up. An answer that brings newly published pieces still ends the connection, for up to a second.

**Cost.** None.

**Test.** `BuildWatchTest`, which failed without the fix. The case now fetches twice, and no longer overwrites its report.

**Other waits in `faults/aot`.** Cases took for granted that `--fetch` gets an answer in 3 s, that shared code comes in 3 s, or that a launcher asks before a `revoke` that starts just after it. The last may be why `revoke-misses-a-plain-start-from-an-aot-cache` once failed, which did not repeat. They now wait for those facts, and repeat a fetch only if it says that it gave up.
