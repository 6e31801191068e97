# A node trusted a copy of its manifest

**Found by** a model tester.

**Showed as.** After its deleted manifest was put back as a copy, a node said ready again and acknowledged saves that its next start dropped.

**Cause.** `Inventory` asked only whether a name exists, and RocksDB goes on appending to the file that it opened. A manifest or table that was cut, and an old `CURRENT`, passed likewise.

**Fix.** The manifest must keep its inode, and never be shorter than what RocksDB has written. A table must have its size, and `CURRENT` must name no older manifest. Whole copies of those two do no harm, and pass.
`Presence` already compares the inodes of the log and of `last-commit`.

**Cost.** Each look also lists the tables' sizes and reads `CURRENT`. Not measured. Only a start finds a manifest that is cut and then appended to between two looks, which are up to a second apart, or bytes that change in place.

**Test.** `faults/disk/manifest-put-back-acknowledges-saves`, and `InventoryTest` for each kind of file and for manifests that RocksDB replaces.
