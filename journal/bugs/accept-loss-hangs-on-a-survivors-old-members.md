# accept-loss-hangs-on-a-survivors-old-members (open)

**Found by** a model.

**Shows as.** If the only surviving disk missed a change of members, --accept-loss never makes the nodes ready.

Class: H (lost availability)

Takes: a fault

Promise: O17: with `--accept-loss`, nodes become ready once all members answer and they have copied what is left. O20: the remedy for `other --peers` works.

Shows: three nodes grow to five while one is down, and the other four then lose their disks. All five start with the same new `--peers`, the four with `--accept-loss`. Only the three founders become ready. The other two wait until `members add` is run again. If the survivor was up during the change, all are ready in seconds.

Cause: no disk records the change any more, and `--peers` alone adds no member.

Same mistake: by reading, a survivor in a later generation that missed the removal of a dead member. The empty nodes adopt its roster, and wait for that member.

**Fix.** None yet.

**Test.** `faults/cluster/accept-loss-hangs-on-a-survivors-old-members`, which is expected to fail.
