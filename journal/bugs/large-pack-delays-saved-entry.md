# A new entry waited behind a large pack

**Found by** a model tester, at e0f0cbc.

**Showed as.** A new follower of a build of 200 MB got an entry 7.4 s after its save.

**Cause.** A follower read the whole pack before its first poll.

**Fix.** Once a pack has passed 4 MiB and half a second, a second thread polls for what the nodes have got since the follower began (`SideFeed`). A node looks that time up among its last views (`History`).
The follower's own feed still goes on from the pack, so the clock decides only how soon an entry comes. Nodes of earlier releases refuse these polls.

**Cost.** A thread, a connection and up to four requests a second while such a pack lasts. What is saved meanwhile is sent twice.

**What failed.** The first version ended with the pack, though the first poll after a stale pack can be as large, and shared the receiver through an unfair monitor.
With both mended, its unit test still timed out in two of nine runs on overloaded cores. The likely cause is a node that lagged: what it is still pulling is new to it, and comes before the late entry.
That is [a bug of its own](side-feed-rereads-at-a-lagging-node.md).

**Test.** `faults/cluster/large-pack-delays-saved-entry` and `LateFollowersTest`.
