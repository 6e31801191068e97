# Old disk revives a lifted revocation

**Found by** a model.

**Shows as.** A node that starts on an old disk makes the others revoke a build again whose late revocation had been lifted.

**Fix.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
