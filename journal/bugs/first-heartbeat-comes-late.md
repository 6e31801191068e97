# A poll's first heartbeat came late, and set off storms

**Found by** a model, by reading, and then shown in the simulation.

**Showed as.** At 62% of the nodes' time, a pause of all nodes was followed by a relapse every 20 s, in which followers heard nothing for over 2 s. [The journal](../overload.md#relapses) has the figures.

**Cause.** All heartbeats leave in one burst, which takes 350 ms at 70%. A poll that came just after one waited for the next, and stood last in it. That is longer than the 800 ms for which a follower waits, and each renews its poll every 20 s.

**Fix.** A long poll gets its first heartbeat from the view that it came with. Spreading all heartbeats over the beats would need five times the rounds between the peers, and was not built.

**Cost.** One more small write for each long poll.

**Test.** `FirstHeartbeatTest`, and `OverloadTest.pause_ofAllNodesAtSeventyPercent...`.
