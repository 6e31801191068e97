# A snapshot lost a last use

**Found by** a model, at cd585b2e.

**Showed as.** A use that only a cut-off node had seen was lost when that node went back to a snapshot, so `retire --unused-for` dropped a build that was just used.

**Cause.** No peer had seen anything that the snapshot lacked, so the start passed for one after a crash, which left no gap.

**Fix.** [A start after an unclean stop leaves a gap](../lost-uses.md#snapshots), and so does a disk that lacks a run which a peer has read.

**Cost.** After a crash of any node, nothing expires for the policy's time, unless the operator gives `--ignore-lost-uses`. A stop makes one more commit.

**Test.** `faults/cluster/snapshot-loses-a-last-use`, which failed without the fix, and `RunsTest`.
