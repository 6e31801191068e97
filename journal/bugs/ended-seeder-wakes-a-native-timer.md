# An ended seeder wakes a native library's timer

**Found by** a model tester, by reading, at 74232d59.

**Shows as.** A library has a watchdog that calls `sleep(3600)` and then `_exit(124)`. A service with a port calls `System.exit(0)`. As a seeder with a sound cache it ends with 124. With no port it ends with 0, as plain `java` does. The library is the tester's own: no outside one has shown it.

**Breaks** the promise that the exit status remains the service's own.

**Cause.** `wire/Ports.wakeThreads` sends SIGXFSZ to every thread of the process, to get those in `accept` and `poll` off the old sockets. `sleep`, `poll`, `select` and `sem_timedwait` return early after any handler, whatever `SA_RESTART` says. A library's threads are not suspended, so they act on that.

**Fix.** Only a thread that `/proc` shows in a call on a closed descriptor, or in a `poll` or `select` of any descriptor, gets the signal.

**Test.** `faults/seeder/ended-seeder-wakes-a-native-timer`, which failed before the fix on JDK 25 and 21.
