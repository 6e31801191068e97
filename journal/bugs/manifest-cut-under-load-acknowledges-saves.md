# A manifest that is cut just before a write goes unnoticed

**Found by** a model, from what [an earlier fix](manifest-put-back-acknowledges-saves.md) left.

**Shows as.** A lone node's manifest is truncated just before RocksDB appends to it. Seconds later the node is still ready and acknowledges a save, which is gone after its next start.

**Cause.** RocksDB writes at its old offset, so the file has its full size again, but with a hole. `Inventory` compares only the inode and the size, and its looks are up to a second apart.

**Fix.** No manifest is appended to, and its checksums are [checked before each acknowledgement](../checking-the-store.md).

**Test.** `faults/disk/manifest-cut-under-load-acknowledges-saves`.
