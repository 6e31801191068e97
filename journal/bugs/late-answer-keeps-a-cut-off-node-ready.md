# One late answer kept a cut-off node ready

**Found by** a model tester, at 160ad050.

**Showed as.** A node was cut off for 4 s, got one answer from before the outage, and was cut off again. `/ready` said 200 for 9 s in place of 2.5, and a read was refused after 8.2 s in place of 0.7, in 9 of 9 runs.

**Cause.** The whole outage counted as the peer's round trip, and a peer is late only after two of those.

**Fix.** A peer's round trip is the lesser of its last two.

**Cost.** When a link turns slow, its peer counts as late for two calls in place of one.

**Test.** `faults/deadlines/late-answer-keeps-a-cut-off-node-ready`.
