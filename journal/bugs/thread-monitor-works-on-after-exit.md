# A seeder's thread monitor worked on after its exit

**Found by** a model tester, on the first fix for [a hung exit](thread-monitor-hangs-the-seeders-exit.md). No release had it.

**Showed as.** Daemons that call `dumpAllThreads` in a loop ran the service's code for up to 6 s after `System.exit`.

**Cause.** A thread that held the VM's list of threads was let go and tried again, and these nearly always hold it.

**Fix.** It is suspended like any other, and let go only when the JVM's exit would wait for it.

**Cost.** None.

**Test.** `faults/seeder/thread-monitor-works-on-after-exit`.
