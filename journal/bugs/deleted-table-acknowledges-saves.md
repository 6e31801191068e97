# Open: a node whose table is deleted goes on acknowledging saves

**Found by** a model tester, trying to break [an earlier fix](deleted-store-acknowledges-saves.md).

**Showed as.** After a table, `CURRENT` or the manifest was deleted under a node, or a backup was copied over its files, it stayed ready. Its next start set the store aside, with what it had acknowledged since.
Entries are lost if that happens to a majority, and they restart together.

**Cause.** RocksDB has those files open or does not need them, so like other damage this shows only at a start.

**What failed.** Exiting when `CURRENT` or a live table is missing. With the tables deleted under all three nodes, as by one job on every machine, all exited at once and the saved entry was lost.
Without that change, restarting them one at a time kept it, as each recovered from the files that the others still had open.

**Left to try.** A standing in which a node saves nothing and is not ready, but still lets its peers pull, and vouches for one that recovers.

**Test.** `faults/deleted-table-acknowledges-saves`, expected to fail.
