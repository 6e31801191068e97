# Deleted tables exceed the open ones

**Found by** a model tester, as what is left after [the tables are opened](deleted-tables-were-never-opened.md).

**Shows as.** With 200 MB and `ulimit -n 384`, nodes whose tables are all deleted exit on a failed read, and every entry is lost.

**Cause.** Only open tables outlive their deletion. 20 of 24 were open with a share of 48 descriptors, and 311 of 317 with one of 512, probably because each shard of RocksDB's cache has its own bound.

**Fix.** All tables stay open; see [checking the store](../checking-the-store.md).

**Test.** `faults/disk/deleted-tables-exceed-the-open-ones`.
