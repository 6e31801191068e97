# Deleted tables exceed the open ones (open)

**Found by** a model tester, as what is left after [the tables are opened](deleted-tables-were-never-opened.md).

**Shows as.** With 200 MB and `ulimit -n 384`, nodes whose tables are all deleted exit on a failed read, and every entry is lost.

**Cause.** Only open tables outlive their deletion. 20 of 24 were open with a share of 48 descriptors, and 311 of 317 with one of 512, probably because each shard of RocksDB's cache has its own bound.

**Left to try.** One shard, and a node that serves its peers what it still has. What is deleted on all nodes and open on none cannot be kept.

**Test.** `faults/disk/deleted-tables-exceed-the-open-ones`, which is expected to fail.
