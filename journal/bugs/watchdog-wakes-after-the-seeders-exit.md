# A seeder's watchdog wakes alone after its exit (open)

**Found by** a model tester, on the fix for [a hung exit](thread-monitor-hangs-the-seeders-exit.md), which was worse: that seeder never ended.

**Shows as.** A daemon calls `dumpAllThreads` in a tight loop. After `main` it reports that a worker has stalled, in 7 of 7 runs of the case. In two its `halt` turned the exit status from 0 to 3.

**Cause.** The JVM's exit waits for a thread that holds its list of threads, so such a thread is resumed. It then runs the service's code while the others stay suspended.

**What failed.** Suspending it for good hung the exit. Letting it go and trying again [left it working for seconds](thread-monitor-works-on-after-exit.md).

**Left to try.** Suspend it again once it has let go of the list, or halt with the status that the JVM would have given.

**Test.** `faults/seeder/watchdog-wakes-after-the-seeders-exit`, which is expected to fail.
