# Deleted tables were never opened (open)

**Found by** a model tester.

**Shows as.** Three nodes with 200 MB are restarted once, and then lose their tables. When the first is restarted, as they ask, the others exit on a failed read, and every entry is lost.

**Cause.** With a limit on open files, RocksDB opens only 16 tables at a start, and the others when they are read. A deleted table that is not open is gone.

**Fix in part.** After a start the upkeep thread opens the tables, as far as the store's descriptors allow. The case then passed its one run, with 25 of 25 open.

**Left to try.** Repeat it, also on a slow disk and with a low `ulimit -n`. Tables stay closed just after a start, and in a large store; by reading, RocksDB's sharded cache closes some before the limit. A node could serve its peers what it still has.

**Test.** `faults/deleted-tables-were-never-opened`, which stays listed as open until it has been repeated.
