# A snapshot hides a run that no peer saw (open)

**Found by** a model, by reading, and repeated by another.

**Shows as.** A node is stopped cleanly, starts while it is cut off, and goes back to a snapshot of that stop. An instance asked only that node, was refused, and has ended. `retire --unused-for` then lists its build. An instance that still runs counts again at its next poll.

**Cause.** The disk and all peers are exactly as if the node had been down.

**Why it is open.** Only a [gap](../lost-uses.md#snapshots) at every start would close it. Each upgrade and each drained host would then pause expiry for the policy's whole time, to count an instance that got no code from the cache.

Three more ways were weighed, and none is a fix:

- To count only what a ready node has answered closes the case by its wording. It counts fewer uses than today, and contradicts six cases.
- The files' change times would show a copy in place, which is how the case stands in for a snapshot. A real snapshot of the device brings those times back too.
- A gap only after a long absence needs a node that takes no request in its first minutes, and those requests are then not counted either.

**Test.** `faults/cluster/snapshot-hides-a-run-that-no-peer-saw`, an expected failure.
