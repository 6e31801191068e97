# A bad sector in `last-commit` stopped every start

**Found by** a model tester.

**Showed as.** Each start ended with `Input/output error`, and named no file.

**Cause.** Only RocksDB's own failures were looked at for damage. `suspect` was read in the same way.

**Fix.** Both files are hints, and one with a bad sector is deleted, as one with a bad checksum is ignored. The node keeps its store, and is unconfirmed until it has caught up, as after any start. Other errors name the file.

**Cost.** None.

**Test.** `faults/disk/unreadable-mark-stops-every-start`.
