# A fetch gave up before it had heard the healthy node

**Found by** a model that reviewed the design at e0f0cbc, as a failure of `SlowNodesTest` under load.

**Showed as.** Two nodes died in their answers, the third was late, and the fetch failed.

**Cause.** `Fetcher` counted failures and not nodes, so the dying ones could win the race three times.

**Fix.** A node that has failed is left out for the rest of the fetch.

**Cost.** None.

**Test.** `SlowNodesTest.*nodesDie*`. `PaceTest` bounds a stalled or thin node at 200 ms, and `FlushTest` an exit at 160 ms, both on a clock that the test moves.
