# A cut log passes if the commit mark is gone too (open)

**Found by** a model reviewer, who spoiled a store's files at random. ad5bf258 has it too.

**Shows as.** `store/last-commit` is deleted, and the log is cut. A cluster of one node starts as ready, and calls saved entries absent. With peers, such a node should catch up as an old disk does; that was not run.

**Left to try.** Take a store that has commits and no mark for damaged. No fix was attempted.

**Test.** `faults/disk/cut-log-without-its-mark-passes`, which is expected to fail.
