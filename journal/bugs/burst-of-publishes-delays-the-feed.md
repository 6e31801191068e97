# A burst of publishes delayed its build's feed

**Found by** a model, in [a rollout](../rollout-that-seeds-itself.md) whose partition healed under 22 seeders.

**Showed as.** 22 seeders send 149 MB of one build at once. An entry that was saved meanwhile reached a follower 6 to 14 s later. Every entry came.

**Cause.** A poll must bring every variant that was saved before it. One thread writes a build's feed, and nodes saved faster than it compresses.

**What failed.** With no compression for a few followers, the entry took 2.2 and 3.4 s.

**Fix.** Nodes [slow the publishers](../pacing-publishes.md) while any node's feeds are late. The entry now takes about 1 s.

**Cost.** The burst takes up to a third longer to be saved.

**Test.** `PacingTest`. `faults/cluster/burst-of-publishes-delays-the-feed` judges by the clock, so it is only reported.
