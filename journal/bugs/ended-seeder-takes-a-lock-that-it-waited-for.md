# A seeder that has ended takes a lock that it waited for

**Found by** a model tester, on [the fix that frees its locks](ended-seeder-keeps-its-locks.md). It is open.

**Shows as.** A standby waits in `FileChannel.lock`, and ends. The leader lets go, and the standby's process gets the lock. Nobody else can take it until that process has saved and gone. Nothing is written meanwhile.

**Cause.** A suspended thread stays in its `fcntl`, and `Locks` lists only the descriptors that have a lock when the service ends.

**A fix, not tried.** `/proc/self/task/*/syscall` names the descriptor of such a wait, which could be closed with the others. As we recall, the kernel then undoes the lock as it grants it.

**Test.** `faults/seeder/ended-seeder-takes-a-lock-that-it-waited-for`, which is expected to fail.
