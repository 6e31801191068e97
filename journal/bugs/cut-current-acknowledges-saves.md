# A node trusted a `CURRENT` without its newline

**Found by** a model tester, in the fix for [a copied manifest](manifest-put-back-acknowledges-saves.md).

**Showed as.** The node stayed ready, and acknowledged saves that its next start dropped with the store.

**Cause.** `Inventory` took the newline as optional. RocksDB does not.

**Fix.** Such a file names no manifest.

**Cost.** None.

**Test.** `faults/disk/cut-current-acknowledges-saves`.
