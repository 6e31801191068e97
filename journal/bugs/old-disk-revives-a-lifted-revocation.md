# Old disk revives a lifted revocation (open)

**Found by** a model.

**Shows as.** A node that starts on an old disk makes the others revoke a build again whose late revocation had been lifted.

**Test.** `faults/cluster/old-disk-revives-a-lifted-revocation`, an expected failure.
