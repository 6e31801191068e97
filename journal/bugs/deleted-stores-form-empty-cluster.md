# Nodes with deleted stores formed an empty cluster

**Found by** a model tester, at e0f0cbc.

**Showed as.** With every `store` deleted and the `lock` files left, nodes became ready and called saved entries absent.

**Cause.** Only a store that had been set aside as damaged kept a blank node from founding a cluster.

**Fix.** `lock` is made after the store's folder, and gets a byte after the store's files. A folder with a `lock` and no store counts as damaged. The parents of a data folder are now synced also if it was there already.

**Cost.** To start anew, empty the whole folder, or give `--accept-loss`.

**Test.** `faults/disk/deleted-stores-form-empty-cluster` and `RecoveryTest`.
