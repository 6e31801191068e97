# An ended seeder that has called a library keeps its file locks (open)

**Found by** a model, as what [the fix for an ended seeder's locks](ended-seeder-keeps-its-locks.md) leaves.

**Shows as.** A successor that does not wait for the process's end cannot take a lock while the seeder compiles and saves.

**Cause.** We cannot suspend a library's own threads, such as those in which RocksDB compacts. To free a lock beside those could corrupt the service's data.

**Not built.** To park those threads in a signal handler could leave a lock of `malloc` held, and a handler of `atexit` that joins them would hang. To end such a seeder at once would leave each job with a lock and a library cold for good.

**Test.** `faults/seeder/ended-seeder-with-a-library-keeps-its-locks`, an expected failure.
