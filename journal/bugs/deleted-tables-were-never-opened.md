# Deleted tables had never been opened

**Found by** a model tester.

**Showed as.** Three nodes with 200 MB had been restarted, and then lost their tables. As the first was restarted, the others exited on a failed read, and every entry was lost.

**Cause.** With a limit on open files, RocksDB opens only 16 tables at a start, and the others when they are read. A deleted table that is not open is gone.

**Fix.** After a start the upkeep thread opens the tables, as far as the store's descriptors allow. [Some stay closed](deleted-tables-exceed-the-open-ones.md) in a large store.

**Cost.** One seek for each table. With 2.4 GB, a start on a shared machine took 3.3 s against 2.9.

**Test.** `faults/disk/deleted-tables-were-never-opened`, whose verdict rests on the clock.
