# A disk that was full for a moment ended all upkeep

**Found by** a model tester.

**Showed as.** Later retires freed nothing, and a damaged table went unseen.

**Cause.** Without its paranoid checks, RocksDB neither repeats a failed flush nor wakes those who wait for it. The upkeep thread waited for the flush of a compaction.

**Fix.** Four times a second, `Flusher` looks for a failed flush and begins it again if there is room. It does not do so on a node that lacks tables, since each try takes a write buffer, and the third would hold up all commits.

**Cost.** None is known. It was not timed.

**Test.** `faults/disk/full-moment-ends-all-upkeep`.
