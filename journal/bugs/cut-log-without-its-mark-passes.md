# A cut log passes if the commit mark is gone too

**Found by** a model reviewer, who spoiled a store's files at random. ad5bf258 has it too.

**Shows as.** `store/last-commit` is deleted, and the log is cut. A cluster of one node starts as ready, and calls saved entries absent. With peers, such a node should catch up as an old disk does; that was not run.

**Fix.** A store that has commits and no mark counts as damaged. All releases wrote the mark. Alone, that would turn a mark that is deleted on all running nodes into a loss, so a running node makes the mark anew.

**An empty mark.** A mark that is emptied or garbled [says nothing](flipped-bit-sets-a-whole-store-aside.md), and a power loss could leave it so beside a torn log. A second sync for each commit would have told the two apart.
It is cheaper to keep a twin of the file, which gets its name only after its first bytes are synced, and is then overwritten in place. That is one sync in a store's life, and one more write of 12 bytes for each commit.
The twin is read only if the first file says nothing. If neither can be read, the store counts as damaged.

**What is left.** A store whose mark is emptied, whose twin is deleted and whose log is cut looks like one of an earlier release after a power loss.

**Test.** `faults/disk/cut-log-without-its-mark-passes` and `cut-log-with-an-empty-mark-passes`.
