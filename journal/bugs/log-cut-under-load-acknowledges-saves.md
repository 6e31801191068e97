# A log that was cut just before a write went unnoticed

**Found by** a model tester.

**Showed as.** The node stayed ready and acknowledged saves, and a start before its next flush set the whole store aside.

**Cause.** RocksDB writes at its old offset, so the file had grown, as `Presence` wanted, but with a hole.

**Fix.** After a write, the log must begin with a header, and still have the bytes with which it ended before. Otherwise its content is written as a table before the write is acknowledged.

**Cost.** Three small reads of the log for each commit. Not measured. A node that dies between a cut and the end of that table still loses its store.

**Test.** `faults/disk/log-cut-under-load-acknowledges-saves`, and `InventoryTest` for cuts in the middle and for a whole log.
