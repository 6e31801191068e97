# A thread monitor hung a seeder's exit

**Found by** a model tester, on [the fix that suspends the service's threads](seeder-works-on-after-its-exit.md). No release had it.

**Showed as.** `main` returned while a daemon was in `ThreadMXBean.getThreadInfo`. The seeder saved its code and never ended, not even on SIGTERM.

**Cause.** The VM calls into Java there while it holds its list of threads. The daemon was suspended for good in such a call, and the JVM's exit waits until nobody holds that list.

**Fix.** If `main` has returned, each thread that holds the list is let go once the seeder has saved. `System.exit` and a signal halt without that wait.

**Cost.** Such a thread runs again for the last moments of the JVM.

**What failed.** To let it go at once and try again, which [let it work on](thread-monitor-works-on-after-exit.md).

**Limits.** The exit would still hang if that thread then needs a lock of a suspended one, or if a full heap kept the seeder from learning how it exits.

**Test.** `faults/seeder/thread-monitor-hangs-the-seeders-exit`.
