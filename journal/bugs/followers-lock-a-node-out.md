# A dead node's followers locked it out

**Found by** a model, at cd585b2e.

**Showed as.** A dead node's followers took every connection of the others. It could not rejoin, and publishes, starts and commands failed until the followers ended.

**Cause.** Whoever had shown a key kept its place for good, and a follower never went back to a node that it had left.

**Fix.** Clients may stay in only seven eighths of the places. In the rest they get one answer and are closed, whatever they ask, since idle publishers fill places as well as followers do. Polls there are not held, and may fill a third of that reserve. A follower that is told so pauses and tries the next node. One that has left its first node asks that one again after 15 to 60 s.

Of 90 followers, a restarted node had 7 after 20 s, 20 after 40 s and 28 after 60 s.

Refusing all further followers would have been shorter, but they would not have heard of a revocation. Moving followers by the nodes' counts would have needed a new message, and would have undone an instance's choice of a near node.

**Cost.** A node holds an eighth fewer polls. The followers beyond that get news up to a second later, and `status` may miss them. Clients of cd585b2e move to a node with room, but do not go back to their first. Nor do they pause, so they crowd each other out of the reserve: with 330 of them and 224 places, on a busy machine, the last got an entry after 45 s.

**Test.** `faults/cluster/followers-lock-a-node-out`, which fails on cd585b2e, and `FirstChoiceTest`.
