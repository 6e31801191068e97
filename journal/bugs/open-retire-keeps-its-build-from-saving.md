# A retire that loses a member keeps its build from saving (open)

**Found by** a model's review. [A hung disk](hung-disk-leaves-a-retire-open.md) did the same, and is fixed.

**Shows as.** A member is paused, killed or cut off between its hold and the count of its vote. The others acknowledge no publish or pin of that build until it is back or replaced. Nothing is lost, other builds are saved, and the build can be revoked.

**Cause.** The missing member may have counted all votes and dropped the build, or may have no vote. The others can neither go on in the old epoch nor know that they may end it.

**Why it is open.** These designs were worked out on paper, and none was built.

| Design | What stopped it |
| --- | --- |
| Decide by ballots, as changes of members do | Ballots need a confirmed majority that can store and pull. A retire must work when the disks are full and the nodes are not ready, since it makes the room. |
| End the epoch on a majority of votes | That is safe while the votes last. But with one vote, one member without a vote and one lost disk, nobody knows whether the lost one had voted and counted, or had gone on saving. |
| Voters lock after a time, and a majority of locks ends the epoch | A node that recovers must stay unconfirmed while a peer shows a lock, and a lock can be given up only in two passes over all members. A mistake there keeps nodes from ever being confirmed, to shorten a wait of one build that was being retired. |
| Seals that are kept only in memory. A voter that has acknowledged nothing since its hold seals the build after 5 s, a majority of such seals ends the epoch, and every node that hears of a seal refuses publishes. The seals go once all members show that no majority can come. | It needs no new format, and restarts, new members and earlier releases are safe. An old disk is not. A node counts the seals, ends the epoch, is copied to a snapshot, and loses its disk. The others release their seals and save. Once the snapshot is back, its epoch drops those entries. |
| One more phase, in which a node says that it has seen all votes, so that a voter that has not may give up | The same wait comes one message later. It would pass the case, and fix nothing. |
| Save in the old epoch, and carry those entries over if the epoch turns out to have ended | The member that has counted says "absent" until the others have carried them. A pin would be saved beside a retire that succeeds. |

**What a fix needs.** This is consensus, so any fixed number of phases leaves a state in which one missing member holds the answer. It takes ballots, and the outcome must be on a majority before any node acts on it, as an entry that outlasts lost and old disks. The first row's objection can be met: the unanimous vote stays as it is, and ballots begin only once it is overdue, among nodes that could save anyway. They propose the end of the epoch if all of a majority still have their own first votes, and else its failure. A voter that has promised a ballot must no longer give up by itself, which nodes of 160ad050 would. Nodes run no ballots today, only tools do. The risk is a loss of saved entries, and the gain is that a build that was being retired saves while a member is down.

**Test.** `faults/cluster/open-retire-keeps-its-build-from-saving`, an expected failure.
