# A use after a hand-over was lost

**Found by** a model, by reading.

**Showed as.** A node stopped in order, started again cut off, refused an instance, and was replaced. `retire --unused-for` then dropped that instance's build.

**Cause.** Its peers knew only that it had handed its uses over. No message told them of the later process.

**Fix.** The hand-over is deleted. [Every removed or replaced member leaves a gap](../lost-uses.md), which each node notes on its own disk.

**Cost.** Expiry also pauses after an orderly replacement or removal. Where disks are replaced more often than the policy's time, nothing expires without `--ignore-lost-uses`.

**Test.** `faults/cluster/use-after-a-hand-over-is-lost`, which failed without the fix.
