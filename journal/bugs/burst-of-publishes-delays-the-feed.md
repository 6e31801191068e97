# Open: a burst of publishes delays its build's feed

**Found by** a model, in [a rollout](../rollout-that-seeds-itself.md) whose partition healed under 22 seeders.

**Showed as.** 22 seeders send 149 MB of one build at once. An entry that is saved meanwhile reaches a follower 6 s later, on three nodes and eight cores. In a run with five nodes it took 14 s, while saves took 0.5 s at most and another build's feed 0.12 s. Every entry came.

**Cause.** A poll must bring every variant that was saved before it. One thread writes a build's feed, and nodes save faster than it compresses.

**What was tried.** With no compression for a few followers, the entry took 2.2 and 3.4 s. That was left out: it does not keep the promise, and a fleet's links would be slower still. 800 followers need over three minutes for those bytes from five links of 1 Gbit/s.

**What is left to try.** Seeders could send at the pace of their build's feed, or the feed could leave out variants as packs do. The first delays saves, and the second weakens a promise. Neither was built.

**Test.** `faults/cluster/burst-of-publishes-delays-the-feed`, expected to fail.
