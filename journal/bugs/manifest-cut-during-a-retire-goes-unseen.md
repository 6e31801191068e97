# A manifest that is cut during a retire goes unseen

**Found by** a model tester, as a gap in the fix for [a copied manifest](manifest-put-back-acknowledges-saves.md).

**Shows as.** The node stays ready, and acknowledges saves that its next start drops with the store.

**Cause.** A cut shows only until RocksDB appends to the file. While nothing is published, the thread that would look is the one that compacts, and that ends with an append.

**Fix.** No manifest is appended to, and its checksums are [checked before each acknowledgement](../checking-the-store.md).

**Test.** `faults/disk/manifest-cut-during-a-retire-goes-unseen`.
