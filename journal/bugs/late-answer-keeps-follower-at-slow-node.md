# A late answer keeps a follower at a slow node

**Found by** a model tester.

**Shows as.** A follower starts during an outage of 2 s, and a node on a thin link is the first to answer. It stays there for 8 s, beside two healthy nodes.

**Cause.** `Follower.download` took any wait of 0.5 s for a sign of busy nodes, and `Pace.expectBusyNodes` made the trial four times as long as that wait.

**Fix.** Unless the answer names a herd, the trial is one second at most. In a herd the long trial stays, since it keeps hundreds of downloads from moving between busy nodes.

**Test.** `faults/cluster/late-answer-keeps-follower-at-slow-node`.
