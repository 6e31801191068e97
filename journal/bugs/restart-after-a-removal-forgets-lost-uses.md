# A restart after a removal forgot the lost uses

**Found by** a model reviewer.

**Showed as.** The nodes restarted within 5 s of a failed member's removal, and `retire --unused-for` dropped a build that was just used.

**Cause.** They waited 5 s for the member's hand-over, and kept that only in memory.

**Fix.** The hand-over is deleted. [Every removed or replaced member leaves a gap](../lost-uses.md), which each node notes on its own disk. A removal is read from the stored members.

**Cost.** Expiry also pauses after an orderly replacement or removal.

**Test.** `faults/cluster/restart-after-a-removal-forgets-lost-uses`, which failed without the fix.
