# A thread monitor hung a seeder's exit

**Found by** a model tester, on [the fix that suspends the service's threads](seeder-works-on-after-its-exit.md). No release had it.

**Showed as.** `main` returned while a daemon was in `ThreadMXBean.getThreadInfo`. The seeder saved its code and never ended, not even on SIGTERM.

**Cause.** The VM calls into Java there while it holds its list of threads. The daemon was suspended for good in such a call, and the JVM's exit waits until nobody holds that list.

**Fix.** A thread that is caught with the list is let go and tried again, as one with the cleaner's lock is.

**Cost.** Such a thread runs on until it is caught without the list.

**Limits.** A thread that is suspended inside the VM can take the list before it stops. The next look, a tenth of a second later, lets it go. If it gets no CPU until after the last look, the exit would still hang.

**Test.** `faults/thread-monitor-hangs-the-seeders-exit`.
