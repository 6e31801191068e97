# rolled-back-node-takes-its-uses-along (open)

**Found by** a model.

**Shows as.** A node that is rolled back to 5a990681 counts as having handed over for good, so its failure and replacement let retire drop a build that was just used.

Class: L (a build that was just used is dropped)

Takes: an unusual history: a node is rolled back to 5a990681, is later cut off with an instance, and is replaced by one of this release.

Promise: O10; docs/retiring.md: after a failed node is replaced, "every build counts as possibly used until that moment".

Shows: `retire --unused-for` drops the build, with a time that is 8 s longer than the age of its last use. If the node was only restarted, the build stays.

Cause: the earlier release begins no shift, so the seat's last one stays over. `Gaps.tick` does not compare that shift's incarnation with the later one that the peers saw.

Same mistake: by reading, `Gaps.followMembers`, for a removed member.

**Fix.** None yet.

**Test.** `faults/cluster/rolled-back-node-takes-its-uses-along`, which is expected to fail.
