# A damaged store kept the room that its node needed to recover

**Found by** a model tester.

**Showed as.** A node with the runbook's disk set aside a store of 800 MB, copied 510 MB, and stayed `recovering`. Its log said to retire a build.

**Cause.** `DIR/damaged` kept all its files until somebody deleted it.

**Fix.** Once its peers have entries for it, a node deletes tables and logs from that folder while less than 704 MiB are free, and says so. A node that waits for an operator pulls nothing, and keeps them.

**Cost.** On such a disk the damaged store is no longer whole for a later look.

**Test.** `faults/disk/damaged-copy-blocks-recovery`.
