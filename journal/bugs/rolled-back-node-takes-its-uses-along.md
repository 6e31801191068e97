# A rolled-back node took its uses along

**Found by** a model reviewer.

**Showed as.** A node went back to 5a990681, was cut off with an instance, and was replaced. `retire --unused-for` dropped the build.

**Cause.** That release did not take back the node's last hand-over.

**Fix.** The hand-over is deleted. [Every removed or replaced member leaves a gap](../lost-uses.md), which each node notes on its own disk.

**Cost.** Expiry also pauses after an orderly replacement or removal.

**Test.** `faults/cluster/rolled-back-node-takes-its-uses-along`, which failed without the fix.
