# A cut log passes if the commit mark is gone too

**Found by** a model reviewer, who spoiled a store's files at random. ad5bf258 has it too.

**Shows as.** `store/last-commit` is deleted, and the log is cut. A cluster of one node starts as ready, and calls saved entries absent. With peers, such a node should catch up as an old disk does; that was not run.

**Fix.** A store that has commits and no mark counts as damaged. All releases wrote the mark. Alone, that would turn a mark that is deleted on all running nodes into a loss, so a running node makes the mark anew.

**What is left.** A mark that is emptied or garbled still [says nothing](flipped-bit-sets-a-whole-store-aside.md). It is not synced, so a power loss can leave it so, beside a torn log. Telling the two apart would take a second sync for each commit.

**Test.** `faults/disk/cut-log-without-its-mark-passes`.
