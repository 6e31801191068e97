# No alert for nodes without room for packs

**Found by** a model tester.

**Showed as.** `/ready` gave 503, but the gauge was 1, no alert fired, and `status` exited with 0.

**Cause.** Only `/ready` asked whether the node turns instances away.

**Fix.** The node's status says so, and the gauge and the command go by that. Publishers do not, since such a node may still save. The case failed before the fix.

**Cost.** None.

**Test.** `faults/cluster/no-alert-for-nodes-without-room-for-packs`.
