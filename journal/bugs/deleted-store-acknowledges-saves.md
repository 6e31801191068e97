# A node whose store was deleted went on acknowledging saves

**Found by** a model developer, from a tester's lead.

**Showed as.** With `store` deleted or replaced under a running node, or only its `*.log`, publishes were saved. After the next start they were gone.

**Cause.** RocksDB writes to the log that it has open, and a sync of a deleted file succeeds.

**Fix.** After each commit, and four times a second, `Presence` looks whether the store is still in its place. If not, the node exits, and recovers from the others at its next start.
If only the log is gone, its content is written as a table before the commit is acknowledged. To exit there too would turn a sweep for old logs on every machine into the loss of every store.

**Cost.** Two `stat` calls for each commit. Not measured. [A deleted table](deleted-table-acknowledges-saves.md) needed a fix of its own.

**Test.** `faults/disk/deleted-store-acknowledges-saves`, and `RocksDiskTest` for an idle store.
