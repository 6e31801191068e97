# A node on a very slow disk did not start

**Found by** a model tester, trying to break [the watchdog at a start](hung-read-has-no-watchdog.md), which caused it.

**Showed as.** With syncs of 13 s a node exited at each start. With 9 s it started. Before that fix it was ready after about 130 s. Nothing was lost.

**Cause.** `RocksDB.open` was one wait of at most a minute, and has about five syncs.

**Fix.** The wait begins anew whenever the kernel's counts of the opening thread's reads and writes have moved. They stand still while it hangs, so that still ends the node. Each sync of a folder above the store is a wait of its own.

**Cost.** The kernel does not count syncs, so those with no read or write between them share a minute. Without `/proc/thread-self/io`, opening is one wait as before.

**Test.** `WaitsTest`, and `faults/disk/slow-disk-never-opens`, which takes minutes and is not enforced.
