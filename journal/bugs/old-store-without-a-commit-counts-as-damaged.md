# An old store without a commit counted as damaged

**Found by** a model that reviewed the fixes.

**Showed as.** A node of e0f0cbc was killed in its very first start. After the upgrade it set its empty store aside, and the cluster never formed.

**Cause.** Releases up to ad5bf258 leave an empty `last-commit` and no twin. That also is what remains of a later store whose log and marks are all spoilt.

**Fix.** RocksDB's files of options show which release opened the store. One that only such a release has opened, and that has no byte in any log, table or mark, gets its twin before it is checked.

**Cost.** None.

**Test.** `faults/disk/old-store-without-a-commit-counts-as-damaged`, which failed without the fix.
