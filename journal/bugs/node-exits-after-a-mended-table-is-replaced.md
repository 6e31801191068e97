# A node exited over a table that it had mended

**Found by** `faults/disk/start-does-not-mend-the-marks-table`, in one run on [the store with segments](../segments.md). The code at fault is the same without them.

**Showed as.** A start logged `mending the store`, and then stopped with a wrong checksum in that same table. Nothing was lost.

**Cause.** A compaction met the damage while the store opened. The start mended the table, and RocksDB's second try replaced it. Only then did the node judge the first failure, and it could not verify a table that was gone.

**Fix.** A table that has been mended and is gone counts as mended.

**Test.** `MenderTest`, which fails without the fix.
