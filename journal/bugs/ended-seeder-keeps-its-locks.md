# A seeder that has ended keeps its file locks (open)

**Found by** a model that read the manual, with [the ports](ended-seeder-keeps-its-ports.md).

**Shows as.** A successor that does not wait for the process's end cannot take a lock while the seeder compiles and saves.

**Why it stays.** A lock says that nobody else writes, and the end of a process frees it only when all threads are dead. We cannot suspend a library's own threads, such as those in which RocksDB compacts, nor a thread amid a native call. To free a lock beside those could corrupt the service's data, which is worse than a wait. Not tried: freeing only the locks of `FileChannel`, in a process where no thread is in native code.

**Test.** `faults/seeder/ended-seeder-keeps-its-locks`, an expected failure.
