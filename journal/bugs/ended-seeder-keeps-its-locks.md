# A seeder that had ended kept its file locks

**Found by** a model that read the manual, with [the ports](ended-seeder-keeps-its-ports.md).

**Showed as.** A successor that does not wait for the process's end could not take a lock while the seeder compiled and saved.

**Cause.** The exit suspends the service's threads, and left their descriptors open. A lock says that nobody else writes, so it may go only when no thread can.

**Fix.** `wire/Locks` closes each locked file once the service's threads are suspended and each has been seen asleep. A thread amid a write is not asleep, and stops as it comes back to Java. That holds only for the JDK's native code, and [`heap.so` knows](library-maps-a-file-unseen.md) whether any other has been bound.

**Left.** [A service that has called a library](ended-seeder-with-a-library-keeps-its-locks.md) keeps its locks. A write to a FUSE file system sleeps as a wait does, so it can end after the lock has gone.

**Cost.** One read in `/proc` for each descriptor, after the service has stopped, and one for each thread if there is a lock.

**Tests.** `faults/seeder/ended-seeder-keeps-its-locks`, which failed before. `lock-is-freed-amid-a-write` guards against a fix that is too eager. `ended-seeder-with-a-library-keeps-its-locks` is expected to fail.
