# A node whose log was rotated went on acknowledging saves

**Found by** a model tester, trying to break [an earlier fix](deleted-store-acknowledges-saves.md).

**Showed as.** After `store/*.log` was renamed and made anew, or truncated, a node saved entries that its next start dropped with the whole store.

**Cause.** `Presence` looked only whether some file had the log's name.

**Fix.** It also looks whether that is the same file and no shorter, before a write as well as after it, and otherwise has the log's content written as a table.
A cut that falls between the first look and the write needed [another fix](log-cut-under-load-acknowledges-saves.md).

**Cost.** Two more `stat` calls for each commit. Not measured.

**Test.** `faults/disk/rotated-log-acknowledges-saves`.
