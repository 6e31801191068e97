# A log that is cut just before a write goes unnoticed (open)

**Found by** a model tester.

**Shows as.** The node stays ready and acknowledges saves, and a start before its next flush sets the whole store aside.

**Cause.** RocksDB writes at its old offset, so the file has grown, as `Presence` wants, but begins with a hole.

**Left to try.** Look at the log's first record after the write.

**Test.** `faults/log-cut-under-load-acknowledges-saves`, which is expected to fail.
