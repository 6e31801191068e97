# A node's restart hides a silent instance from `revoke` (open)

**Found by** a model, by reading.

**Shows as.** An instance is frozen, and its node restarts. `revoke` says "0 of 0" and exits with 0.

**Cause.** Rolls are only in memory.

**Fix.** None was tried. A stored roll would list each instance that ended while the node was down as lost, so `revoke` would fail after most restarts.

**Test.** `faults/client/revoke-forgets-a-silent-instance-at-a-restart`, which is expected to fail.
