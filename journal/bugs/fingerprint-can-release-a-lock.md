# Reading a jar could release the service's lock on it

**Found by** a model tester.

**Showed as.** A service locked 300 jars under `--code` in rounds during its start. The kernel then had no lock on a file whose `FileLock` it still held.

**Cause.** Closing any descriptor of a file releases the POSIX locks that were taken through the same table of descriptors. The agent asked for locks and then closed, and a lock could come in between.

**Fix.** `Porter`, a native thread with a table of its own, opens, reads and closes the service's files. It runs no Java code, so the JVM never misses a descriptor there. It gets its table from `close_range`. Docker's default filter refuses `unshare`, and a bare `clone` would keep the old user after a `setuid`.

**Cost.** One more thread, and eight descriptors fewer. Each read wakes two threads. A JVM that only takes its fingerprint ran for 1.09 s in place of 0.88 with a folder of 8,278 classes, and for 0.59 s in place of 0.65 with 36 MB of jars. Beside four busy threads on its four cores, that was 1.13 against 0.85 s, and 1.07 against 0.89 s. These are medians of five on a loaded machine, and the ranges overlap.

**Left.** Where the kernel refuses `close_range`, as before Linux 5.9, files are read as before. Within that one call the kernel holds the first 64 descriptors, so a file that the service closes just then goes some microseconds later.

**Test.** `faults/fingerprint/fingerprint-can-release-a-lock`, which failed without the fix.
