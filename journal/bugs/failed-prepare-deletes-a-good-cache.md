# A refused `prepare` deleted a good AOT cache

**Found by** a model tester.

**Showed as.** `prepare --aot` with `-Xshare:off` was refused, and left the folder empty.

**Cause.** It removed the file and its key first.

**Fix.** It removes nothing until the new file is ready. The key already keeps a start from a stale one.

**Cost.** None.

**Test.** `faults/aot/failed-prepare-deletes-a-good-cache`.
