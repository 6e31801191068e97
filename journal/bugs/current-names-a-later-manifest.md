# A node trusted a `CURRENT` that named no file

**Found by** a model tester.

**Showed as.** After a flipped bit had raised the number in `CURRENT`, the node acknowledged saves that its next start dropped with the store.

**Cause.** `Inventory` took any later number for a manifest that RocksDB was about to list.

**Fix.** That manifest must exist.

**Cost.** None.

**Test.** `faults/disk/current-names-a-later-manifest`.
