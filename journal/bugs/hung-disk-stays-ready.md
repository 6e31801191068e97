# A node whose disk hung said that it was ready

**Found by** a model tester, at e0f0cbc.

**Showed as.** With an fsync that never returned, every fetch at the node timed out, and `/ready` gave 200.

**Cause.** Readiness asked only whether the peers answer.

**Fix.** `Waits` counts how long each thread has been in a read or a commit. After 10 s the node is `stalled` and not ready, and after a minute it exits. `/ready` asks without the replica thread, which may be the one that hangs.

**Cost.** A thread-local lookup for each read.

**Test.** `faults/disk/hung-disk-stays-ready`.
