# An accepted loss waits for removed members (open)

**Found by** a model, by reading.

**Shows as.** Five nodes shrank to three while one was down, and the other two lost their disks. With `--accept-loss`, none became ready.

**Cause.** No disk records the removal, so the survivor needs a majority of its old members.

**Fix.** None was built. A survivor that dropped members on the word of empty nodes could split a cluster whose other members still run.

**Test.** `faults/cluster/accept-loss-waits-for-a-removed-member`, which is expected to fail.
