# Many holds stopped a node

**Found by** a model, by reading.

**Showed as.** A node was paused while thousands of first steps of `retire` were open, and then ran out of heap. That took 500 callers, and did not happen in every run.

**Cause.** Each hold that ended put the whole list of failed votes, up to 176 kB, into the open commit.

**Fix.** A commit keeps only the last value of each of the node's own notes. The same script, with 25,000 holds, then passed.

**Cost.** None.

**Test.** `StoreTest`, which failed without the fix. The script was not kept, as it shows the bug only on a fast machine.
