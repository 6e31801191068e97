# `revoke` passes while an old node heeds an old lift

**Found by** a model tester.

**Shows as.** With one of three nodes upgraded, cd585b2e's `revoke --lift` succeeds, and the two old nodes hand out the code again. With two upgraded, a new `revoke` exited with 0, and two of five starts still got the code.

**Cause.** The highest number that cd585b2e takes is even, so no revocation can outbid that lift. Upgraded nodes ignore it, and are a majority by then.

**Fix.** `revoke` sees that number in the old node's status, and fails with the cause. Upgrading the node ends the lift. An old node that is away during the command goes unseen.

**Test.** `faults/cluster/rolling-upgrade-loses-a-revocation`.
