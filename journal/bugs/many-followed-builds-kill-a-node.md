# Many followed builds killed a node

**Found by** a model tester, at ad5bf258.

**Showed as.** With one idle instance on each of 2,000 builds, nodes died of a full heap.

**Cause and fix.** See [memory with many followed builds](../many-followed-builds.md).

**Test.** `faults/cluster/many-followed-builds-kill-a-node`.
