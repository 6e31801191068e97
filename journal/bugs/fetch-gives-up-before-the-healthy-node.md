# A fetch gave up before it had heard the healthy node

**Found by** a model that reviewed the design at e0f0cbc, as a failure of `SlowNodesTest` under load.

**Showed as.** Two nodes died in their answers, the third was late, and the fetch failed.

**Cause.** `Fetcher` counted failures and not nodes, so the dying ones could win the race three times.

**Fix.** A node that has failed is left out for the rest of the fetch.

**Cost.** None.

**Test.** `SlowNodesTest.fetch_nodesDieInALargeAnswer_getsItFromTheLast`. `PaceTest` and `FlushTest` now hold the times that `SlowNodesTest` and `PublishTest` took from the real clock: 200 ms for each stalled or thin node, and 160 ms for an exit.
