# A node did not hear of a failed flush

**Found by** a model tester, at 5a990681.

**Showed as.** Syncs of new tables failed, and the node stayed ready and went on saving.

**Cause.** RocksDB's Java library throws before it calls a listener, if the error's reason is one that it does not know. Failed writes of a flush and of a manifest have such reasons.

**Fix.** Before each acknowledgement the node also asks RocksDB for its count of background errors. One that no lack of room explains stops the node. The listener stays, since only it names a damaged table, and tells a compaction that ran out of room.

**Cost.** One more call into RocksDB for each commit.

**Test.** `faults/disk/failed-flush-goes-unheard`.
