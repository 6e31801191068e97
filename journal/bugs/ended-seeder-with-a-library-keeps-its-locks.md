# An ended seeder that has called a library keeps its file locks

**Found by** a model, as what [the fix for an ended seeder's locks](ended-seeder-keeps-its-locks.md) leaves.

**Shows as.** A successor that does not wait for the process's end cannot take a lock while the seeder compiles and saves.

**Cause.** We cannot suspend a library's own threads, such as those in which RocksDB compacts. To free a lock beside those could corrupt the service's data.

**Not built.** To park those threads in a signal handler could leave a lock of `malloc` held, and a handler of `atexit` that joins them would hang. To end such a seeder at once would leave each job with a lock and a library cold for good.

**Fix.** A library can act only on a thread. So the locks are freed if no thread of the service is inside one, and the process has no thread that the JVM has not started. The first try took our own thread for the exit's deadline for a library's, since it had no name.

**What is left.** With a library's own thread [the locks stay](library-with-a-thread-keeps-a-seeders-locks.md).

**Test.** `faults/seeder/ended-seeder-with-a-library-keeps-its-locks`, which failed before the fix on JDK 25 and 21.
