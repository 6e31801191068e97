# Paused lift undoes a later revoke

**Found by** a model.

**Shows as.** A revoke --lift of a build that is not revoked pauses, undoes a revoke that has passed meanwhile, and says that the build is not revoked.

**Fix.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
