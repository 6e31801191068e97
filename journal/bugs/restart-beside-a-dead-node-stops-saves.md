# A restart beside a dead node stops all saves (open)

**Found by** a model, as the cost of [not trusting an old disk](old-disk-serves-unconfirmed.md).

**Shows as.** One of three nodes is down, and another restarts. The two serve partial packs, but save nothing and answer no poll until the first is back or replaced.

**Cause.** The restarted node may be on an old disk, which lacks an entry that only it and the missing node had.

**Why it is open.** Every message is the same in both histories, so no design that keeps its state on the disk can tell them apart. To answer polls would break a promise under a fault that is within the model. Five nodes stand this.

**Test.** `faults/cluster/restart-beside-a-dead-node-stops-saves`, an expected failure.
