# A poll's first heartbeat came late, and set off storms

**Found by** a model, in `faults/cluster/thrice-the-calm-load-stops-the-cache`.

**Showed as.** Idle followers that took 70% of the nodes' CPU time fell into a storm with no fault at all.

**Cause.** All heartbeats leave in one burst, which then takes 350 ms. A poll that came just after one waited for the next, and stood last in it. That is longer than the 800 ms for which a follower waits, and each renews its poll every 20 s.

**Fix.** A long poll gets its first heartbeat from the view that it came with. Spreading all heartbeats over the beats would need five times the rounds between the peers, and was not built.

**Cost.** One more small write for each long poll.

**Test.** `FirstHeartbeatTest`.
