# Settling a retire without a member

## The problem

A retire ends an epoch once every member has voted, and fails once a confirmed member has neither a hold nor a vote. [A member that vanishes between the two](bugs/open-retire-keeps-its-build-from-saving.md) holds the answer, and the others saved nothing of that build meanwhile.

## What did not work

These were worked out on paper, in two earlier attempts.

| Design | What stopped it |
| --- | --- |
| Decide by ballots, as changes of members do | Ballots need a confirmed majority that can store and pull. A retire must work when the disks are full and the nodes are not ready, since it makes the room. |
| End the epoch on a majority of votes | That is safe while the votes last. But with one vote, one member without a vote and one lost disk, nobody knows whether the lost one had voted and counted, or had gone on saving. |
| Voters lock after a time, and a majority of locks ends the epoch | A node that recovers must stay unconfirmed while a peer shows a lock, and a lock can be given up only in two passes over all members. A mistake there keeps nodes from ever being confirmed, to shorten a wait of one build that was being retired. |
| Seals that are kept only in memory. A voter that has acknowledged nothing since its hold seals the build after 5 s, a majority of such seals ends the epoch, and every node that hears of a seal refuses publishes. The seals go once all members show that no majority can come. | It needs no new format, and restarts, new members and earlier releases are safe. An old disk is not. A node counts the seals, ends the epoch, is copied to a snapshot, and loses its disk. The others release their seals and save. Once the snapshot is back, its epoch drops those entries. |
| One more phase, in which a node says that it has seen all votes, so that a voter that has not may give up | The same wait comes one message later. It would pass the case, and fix nothing. |
| Save in the old epoch, and carry those entries over if the epoch turns out to have ended | The member that has counted says "absent" until the others have carried them. A pin would be saved beside a retire that succeeds. |

This is consensus, so any fixed number of phases leaves a state in which one missing member holds the answer.

## The design

The unanimous vote stays as it is, since it works on full disks and unready nodes. A *runoff* begins only once votes are overdue, among nodes that could save anyway.

Ballots with proposers would have needed calls of their own between nodes, and a leader or a backoff. But there are only two outcomes, and nodes already tell each other durable facts in every greeting. So the outcomes race, each with a count that only grows. A node that sees a majority at one score adds one to the leader, and a lead of two wins. All nodes take over the highest counts and follow the same rule, so nobody duels. `Runoffs` has the argument.

| Danger | What meets it |
| --- | --- |
| Something was saved since the holds. | The count for dropping leaves the start only if a majority *vouches*: each was confirmed from its hold on, or a majority that was has known its process. |
| The missing member has counted all votes. | The count for keeping leaves the start only at a confirmed node that has no stake. |
| A voter gives up by itself, and saves. | It may give up its vote, but whoever has a score acknowledges nothing. |
| A disk is lost or old. | A node takes over the scores before it is confirmed. A score counts only by the rules for receipts. |
| An old score comes back after the end. | Both outcomes lie in the log: the next epoch, or an entry among the members' ballots. |
| Nodes of 160ad050 give up by themselves. | They vouch for nothing, and read a score as two holds, which they ignore. After a run of one, a node forgets its scores. |

**The wait** was first 6 s. The tool then saw the runoff's end within its own wait, and five cases no longer met the open votes that they test. It is now 18 s, which is more than a hold's 5 s and the tool's 12 s together, so the unanimous rule decides for as long as a tool waits. The simulations below ran with 15 s.

## What the simulation finds

A minority vanishes at the votes. The schedule then cuts off another minority at each change of a score, loses disks, brings old ones back, and cuts off a node the moment that it has settled the runoff. Each rule was taken out by hand, and 300 schedules ran without it.

| Without | Schedules that broke a promise |
| --- | --- |
| Nothing | 0 |
| The lead of two | 5 |
| The majority at one score | 25 |
| The vouching at the start | 47 |
| The refusal of publishes during a runoff | 31 |
| The entry that stores a failure | 92 |

The real code then kept every promise in 2,000 such schedules. So it did in 3,000 ordinary ones and 3,000 with changes of members, when runoffs began at once. On real nodes, two of this release settled a retire without one of 160ad050, and one of each waited for the third, as before.

The first schedule struck at random times. It missed the lead of one in 600 runs, and found the second row in only 4.

## What stays

- A majority must run this release, and be able to vouch. If most nodes restart at once within those 18 s, they are confirmed only when all are back, and then count the votes as before. Only if a member vanishes again just then do they wait for it.
- A node that is rolled back to 160ad050 in the second that a runoff takes forgets that it has a score. In a cluster of five it could then save with two members that have heard of none, while the node that has just ended the epoch is cut off. That was not simulated.
