# Revoke misses a twin with many names (open)

**Found by** a model.

**Shows as.** revoke NAME exits with 0 and leaves one of the two builds of that name in use, once that build has had 16 later names.

**Test.** `faults/cluster/revoke-misses-a-twin-with-many-names`, an expected failure.
