# Round-robin DNS kept giving the dead address

**Found by** a model tester, at e0f0cbc.

**Showed as.** A name had a dead and a live address, and a client never reached the node.

**Cause.** The client took the next place in the list after each failure, and the server turned the list at the same rate.

**Fix.** `Route` remembers the addresses that failed, and prefers the others.

**Cost.** None.

**Test.** `FollowTest.start_nameGivesADeadAndALiveAddressInTurn_reachesTheNodeAtOnce`.
