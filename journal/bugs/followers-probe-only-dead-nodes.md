# After an outage, followers asked only the two dead nodes and paused again

**Found by** a model tester, at 160ad050.

**Showed as.** Two of five nodes were dead, and the followers' host had no route for 8 s. One to five in a hundred followers got the next entry after 2.5 to 3.1 s, in 8 of 9 rounds.

**Cause.** After three failures a round asked two nodes, whatever the size of the cluster. That limit also held only for nodes that failed, and not for silent ones.

**Fix.** A round may always ask one node more than a minority. Any further one takes a token of the `Budget`, or three if the last node is silent.

**Cost.** While all of five nodes are dead or refuse, a follower makes about 2.7 requests a second in place of 1.7. While all are silent it makes fewer than before.

**Test.** `faults/deadlines/followers-probe-only-dead-nodes`, and `FollowingTest.outage_endsWhileAMinorityStaysAway...`.
