# Each lift leaked the agent's tables

**Found by** a model tester.

**Showed as.** Native memory grew by 1 MB for each lifted revocation, with 5,400 entries.

**Cause.** The agent starts anew with new tables, and never freed the old ones.

**Fix.** Each new start frees the tables that a collection has found unused. It cannot free them sooner, because their readers take no lock.

**Cost.** A weak reference for each table.

**Test.** `NativeMemoryTest.freeBlocks_tablesOfEarlierStarts_giveTheirMemoryBack`, which we saw fail without the fix.
