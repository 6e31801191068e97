# A crowd renewed its polls in step

**Found by** a model, in `faults/cluster/thrice-the-calm-load-stops-the-cache`.

**Showed as.** Nodes with idle followers took 12% of a core in one stretch of ten seconds, and 22% in the next. Given time for the first with a third to spare, they fell into a storm with no fault at all. After a real fault the storm came back every 20 s.

**Cause.** Every long poll lasted 20 s. Followers that had started, moved or had news together so renewed their polls together for good.

**Fix.** The first long poll after any other exchange lasts between 2 and 20 s, at random. A node cannot do that for the clients of 160ad050, since it promises to hold a poll for as long as that asks.

**Cost.** About half a poll more each time that a follower falls idle.

**Test.** `FollowingTest.idle_aCrowdThatStartedTogether...`, and `OverloadTest.pause_ofAllNodesAtSeventyPercent...`.
