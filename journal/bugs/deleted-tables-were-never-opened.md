# Deleted tables were never opened (open)

**Found by** a model tester.

**Shows as.** Three nodes with 200 MB are restarted once, and then lose their tables. When the first is restarted, as they ask, the others exit on a failed read, and every entry is lost.

**Cause.** With a limit on open files, RocksDB opens only 16 tables at a start, and the others when they are read. A deleted table that is not open is gone.

**Left to try.** No fix was attempted. The store could open its tables at a start, as far as its descriptors allow. Or a node could serve its peers what it still has.

**Test.** `faults/deleted-tables-were-never-opened`, which is expected to fail.
