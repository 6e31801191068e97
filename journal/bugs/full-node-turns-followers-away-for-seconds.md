# A full node turns its followers away for seconds (open)

**Found by** a model tester, at 74232d59.

**Promise:** B7, C5 and C50. A saved entry reaches a follower within 2 s, and the runbook says that instances with no place poll once a second.

**Severity:** late. By reading, so is a revocation, which comes by the same poll.

**Trigger:** more followers than the nodes that are up have places for. With one of three nodes paused and 224 places left, the last of 330 followers had an entry after 2.5 s, of 450 after 3.8 s, and of 650 after 17 s or more. In the last run each node used a quarter of a core. The case has 450 followers at one node with 112 places.

**Cause:** a poll with no place holds one of a third of the reserve until the next beat answers it, which takes up to 100 ms. So a node answers about ten such polls a second for each of those places, and refuses the rest as busy. A refused follower has no turn, and rests for 1 to 1.5 s. `Budget.withoutResting` can then leave only a silent node in its next race, which lasts 3 s or more. By arithmetic, a node with a large limit is there once its followers are 1.4 times its places.

**Seen:** 2 of 2 with the case, at about 15 s, and at over 30 s with 160ad050. With enough files the same followers have each entry within 0.2 s.

**Test.** `faults/cluster/full-node-turns-followers-away-for-seconds`, an expected failure.
