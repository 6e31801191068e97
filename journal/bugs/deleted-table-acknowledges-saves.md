# A node whose table was deleted went on acknowledging saves

**Found by** a model tester, trying to break [an earlier fix](deleted-store-acknowledges-saves.md).

**Showed as.** After a table, `CURRENT` or the manifest was deleted under a node, it stayed ready. Its next start set the store aside, with what it had acknowledged since.
Entries are lost if that happens to a majority, and they restart together.

**Cause.** RocksDB has those files open or does not need them, so like other damage this showed only at a start.

**Fix.** After a commit and during upkeep, `Inventory` looks for the files that RocksDB lists as live, if the folder has changed or a second has passed. A file counts as lost only if it is listed both before and after it was missed, so a compaction cannot be taken for a loss.
While one is lost, the node acknowledges no publish and is not ready. It still answers reads, lets its peers pull, and vouches for one that recovers.

**Cost.** One `stat` for each commit, and one a second for each table. Not measured. With files deleted under a majority, nothing is saved until those nodes have been restarted in turn.
A file that is overwritten in place, as by a backup, is still found only by a read or a start, like any other damage to its bytes.

**What failed.** Exiting. With the tables deleted under all three nodes, as by one job on every machine, all exited at once and the saved entry was lost.

**Test.** `faults/disk/deleted-table-acknowledges-saves`, `faults/disk/deleted-tables-outlast-restarts-in-turn`, `RocksDiskTest`, and `InventoryTest` for compactions.
