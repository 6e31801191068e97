# A dead address blocked the removal of its member

**Found by** a model tester, in [the new rules for members](../one-owner-for-the-members.md), before their release.

**Showed as.** With two IP addresses in `--cache`, `members remove` refused to remove the dead one.

**Cause.** Half of the addresses were silent, and so might have been another cluster's.

**Fix.** Naming a dead member of the cluster shows that this cluster is meant. `unpin` and `retire` have no such sign, and still refuse.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/dead-one-of-two-addresses-blocks-its-removal`.
