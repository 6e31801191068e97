# A new entry waited behind a large pack

**Found by** a model tester, at e0f0cbc.

**Showed as.** A new follower of a build of 200 MB got an entry 7.4 s after its save.

**Cause.** A follower read the whole pack before its first poll.

**Fix.** Once a pack has passed 4 MiB and half a second, a second thread polls for what the nodes have got since the follower began (`SideFeed`). A node looks that time up among its last views (`History`).
The follower's own feed still goes on from the pack, so the clock decides only how soon an entry comes. Nodes of earlier releases refuse these polls.

**Cost.** A thread, a connection and up to four requests a second while such a pack lasts. What is saved meanwhile is sent twice.

**What failed.** The first version ended with the pack, and shared the receiver through a monitor. Its test failed once under load. Either of two gaps explains that, and both are closed: the first poll after
a stale pack can be as large as a pack, and a monitor is not fair.

**Test.** `faults/large-pack-delays-saved-entry` and `LateFollowersTest`.
