# A seeder that had ended took a lock that it waited for

**Found by** a model tester, on [the fix that frees its locks](ended-seeder-keeps-its-locks.md).

**Showed as.** A standby waited in `FileChannel.lock`, and ended. The leader let go, and the standby's process got the lock. Nobody else could take it until that process had saved and gone.

**Cause.** A suspended thread stays in its `fcntl`, and `Locks` listed only the descriptors that had a lock when the service ended.

**Fix.** `/proc/self/task/*/syscall` names the descriptor of such a wait, and that is closed with the others. The kernel then takes the lock back as it grants it. The locks are now listed only once all threads sleep, as one may have got its lock just before.

**Left.** That file cannot be read in a sandbox that lacks it, or by a `java` that has file capabilities.

**Cost.** One more read in `/proc` for each thread, after the service has stopped.

**Test.** `faults/seeder/ended-seeder-takes-a-lock-that-it-waited-for`, which failed before.
