# A retire that loses a member keeps its build from saving (open)

**Found by** a model's review. [A hung disk](hung-disk-leaves-a-retire-open.md) did the same, and is fixed.

**Shows as.** A member is paused, killed or cut off between its hold and the count of its vote. The others acknowledge no publish or pin of that build until it is back or replaced. Nothing is lost, other builds are saved, and the build can be revoked.

**Cause.** The missing member may have counted all votes and dropped the build, or may have no vote. The others can neither go on in the old epoch nor know that they may end it.

**Why it is open.** Three designs were worked out on paper, and none was built.

| Design | What stopped it |
| --- | --- |
| Decide by ballots, as changes of members do | Ballots need a confirmed majority that can store and pull. A retire must work when the disks are full and the nodes are not ready, since it makes the room. |
| End the epoch on a majority of votes | That is safe while the votes last. But with one vote, one member without a vote and one lost disk, nobody knows whether the lost one had voted and counted, or had gone on saving. |
| Voters lock after a time, and a majority of locks ends the epoch | A node that recovers must stay unconfirmed while a peer shows a lock, and a lock can be given up only in two passes over all members. A mistake there keeps nodes from ever being confirmed, to shorten a wait of one build that was being retired. |

**Test.** `faults/cluster/open-retire-keeps-its-build-from-saving`, an expected failure.
