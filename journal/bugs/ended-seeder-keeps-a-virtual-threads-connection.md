# An ended seeder keeps a virtual thread's connection

**Found by** a model tester, who read 184e6d7f. It is a rest of [an older bug](ended-seeder-keeps-its-connections.md), and the case fails at 74232d59 too.

**Shows as.** A worker has called a native library, and waits for messages. Its seeder closes a platform thread's connection within 0.1 s of the exit. A virtual thread's stays open until the process ends on JDK 25, and so does that of a selector with a short timeout on JDK 21. That took 3 to 4.5 s with a paused cache. Without the library all close at once.

**Breaks** the promise that outputs are those of plain `java`. A server can hand such a connection a job, which is then lost. That was not run again.

**Cause.** By the code, `wire/Waits` finds only descriptors in a system call that is still going on. JDK 25's waiting poller watches other pollers, and not the sockets. A selector whose timeout has ended is in no system call. `epoll_pwait2`, which Netty can use, is not in its list either.

**Fix.** `wire/Waits` follows an epoll into those that it watches. If no library has a thread, it takes every epoll of the process. Beside such a thread, a selector between two waits is still missed.

**Test.** `faults/seeder/ended-seeder-keeps-a-virtual-threads-connection`, which failed before the fix.
