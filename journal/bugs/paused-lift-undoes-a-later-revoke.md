# Paused lift undoes a later revoke (open)

**Found by** a model.

**Shows as.** A revoke --lift of a build that is not revoked pauses, undoes a revoke that has passed meanwhile, and says that the build is not revoked.

**Test.** `faults/cluster/paused-lift-undoes-a-later-revoke`, an expected failure.
