# A late answer keeps a follower at a slow node (open)

**Found by** a model tester.

**Shows as.** A follower starts during an outage of 2 s, and a node on a thin link is the first to answer. It stays there for 8 s, beside two healthy nodes.

**Cause.** `Follower.download` takes any wait of 0.5 s for a sign of busy nodes, and `Pace.expectBusyNodes` makes the trial four times as long as that wait.

**Left to try.** Bound the trial, or lengthen it only if the answer names a crowd. Neither was coded: the long trial keeps a herd from moving between busy nodes, so a change must be measured with one.

**Test.** `faults/cluster/late-answer-keeps-follower-at-slow-node`, which is expected to fail.
