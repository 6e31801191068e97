# A quick regrowth added no members

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Showed as.** An upgrade to five nodes, right after one to three, started no Job to add them.

**Cause.** The chart compared the count with the ready pods, which include those that are being stopped.

**Fix.** It also compares it with the StatefulSet's size.

**Cost.** None.

**Test.** `faults/cluster/quick-regrowth-adds-no-members`, which failed before the fix.
