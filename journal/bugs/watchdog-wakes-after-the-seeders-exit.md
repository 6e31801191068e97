# A seeder's watchdog wakes alone after its exit

**Found by** a model tester, on the fix for [a hung exit](thread-monitor-hangs-the-seeders-exit.md), which was worse: that seeder never ended.

**Shows as.** A daemon calls `dumpAllThreads` in a tight loop. After `main` it reports that a worker has stalled, in 7 of 7 runs of the case. In two its `halt` turned the exit status from 0 to 3.

**Cause.** The JVM's exit waits for a thread that holds its list of threads, so such a thread is resumed. It then runs the service's code while the others stay suspended.

**What failed.** Suspending it for good hung the exit. Letting it go and trying again [left it working for seconds](thread-monitor-works-on-after-exit.md).

**Fix.** Nobody is resumed. Before the first suspension, `destroy_vm`'s call of `wait_until_not_protected` is redirected to nothing.

**Why that is safe.** We read `destroy_vm` as Temurin and conda-forge have built it. After that wait it takes the VM to its last safepoint, and only then deletes its own thread's record.
The wait keeps other threads from using the freed record through an old list of threads. No Java thread leaves that safepoint, suspended or not, and none is inside the VM's code when it begins.
The VM's own thread has ended by then, and `before_exit` has stopped the collector's threads and the periodic tasks. Flight Recorder's sampler also takes such lists, but its shutdown hook has ended the recordings before ours waits.
The other caller, by which ordinary threads are deleted, still waits. If the call cannot be found, nothing is suspended.

**Test.** `faults/seeder/watchdog-wakes-after-the-seeders-exit`, and both `thread-monitor` cases beside it.
