# A snapshot hides a run that no peer saw (open)

**Found by** a model, by reading, and repeated by another.

**Shows as.** A node is stopped cleanly, starts while it is cut off, and goes back to a snapshot of that stop. An instance asked only that node, was refused, and has ended. `retire --unused-for` then lists its build. An instance that still runs counts again at its next poll.

**Cause.** The disk and all peers are exactly as if the node had been down.

**Why it is open.** Only a [gap](../lost-uses.md#snapshots) at every start would close it. Each upgrade and each drained host would then pause expiry for the policy's whole time, to count an instance that got no code from the cache.

**Test.** `faults/cluster/snapshot-hides-a-run-that-no-peer-saw`, an expected failure.
