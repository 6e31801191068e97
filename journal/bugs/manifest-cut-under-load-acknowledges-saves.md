# A manifest that is cut just before a write goes unnoticed (open)

**Found by** a model, from what [an earlier fix](manifest-put-back-acknowledges-saves.md) left.

**Shows as.** A lone node's manifest is truncated just before RocksDB appends to it. Seconds later the node is still ready and acknowledges a save, which is gone after its next start.

**Cause.** RocksDB writes at its old offset, so the file has its full size again, but with a hole. `Inventory` compares only the inode and the size, and its looks are up to a second apart.

**Left to try.** At each look, check that the manifest still has the bytes with which it began and ended before, as `Presence` does [for the log](log-cut-under-load-acknowledges-saves.md).

**Test.** `faults/disk/manifest-cut-under-load-acknowledges-saves`, which is expected to fail.
