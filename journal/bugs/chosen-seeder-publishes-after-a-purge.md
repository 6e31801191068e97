# A seeder's outbox followed a purge

**Found by** a model tester.

**Showed as.** Up to 31 entries from before the revocation were in the cache after the purge.

**Cause.** `Courier` sent a parcel again in whichever epoch the nodes named.

**Fix.** A parcel goes to no epoch past a purge, and `Purges` refuses all that was queued before one. A seeder then publishes nothing more.

**Cost.** A seeder that ran during a purge must be restarted.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
