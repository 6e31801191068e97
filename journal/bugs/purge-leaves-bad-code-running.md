# An instance that missed a revocation kept the purged code

**Found by** a model tester.

**Showed as.** It was paused across `revoke` and the purge, and stayed warm.

**Cause.** The purge erased the only sign of the revocation.

**Fix.** The epoch counts the purges, and each answer to a poll has that count. A client takes a higher one for a revocation. See [the design](../accounting-for-revoked-code.md).

**Cost.** A purge raises the epoch to the next million.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
