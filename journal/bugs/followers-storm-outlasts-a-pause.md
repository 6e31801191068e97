# After a pause of two nodes, followers' reconnects kept all nodes overloaded

**Found by** a model tester, at 160ad050.

**Showed as.** 7,500 idle followers used 74% of five small nodes, of which two paused for 10 s. Forty seconds later fetches still took 4 s, at 7,000 connections a second.

**Cause.** New connections took the event loops from heartbeats and from peers. So rounds between the nodes were late, heartbeats stayed out, and each follower that missed one made up to five new connections. A race that was won counted as a success, so nothing backed off.

**Fix.** A node serves peers and the connections that it has before new ones, and sends heartbeats by the clock. A client's `Budget` limits its hedges, and it heeds the delay that a refusal names. [The design](../overload.md) has the numbers.

**Cost.** A follower that has had to move many times within a minute waits 1.2 s for a heartbeat in place of 0.8 s.

**Test.** `DoorTest`, `LaneTest`, and in `FollowingTest` `idle_allNodesLoseEveryOtherHeartbeat...`, `outage_ofFiveNodesForLong...` and `refusal_...`. By hand, `faults/deadlines/followers-storm-outlasts-a-pause`, also with `CLIENTS` set to an installation of 160ad050.
