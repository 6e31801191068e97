# Snapshot loses a last use (open)

**Found by** a model.

**Shows as.** A use that only a cut-off node has seen is lost when that node goes back to a snapshot, so retire --unused-for drops a build that was just used.

**Test.** `faults/cluster/snapshot-loses-a-last-use`, an expected failure.
