# `save` brought purged code back

**Found by** a model tester.

**Showed as.** Up to 49 purged entries were in the new epoch.

**Cause.** `Guarantor` had fetched them before the purge, and `Courier` sent them on after it.

**Fix.** [As for the outbox](chosen-seeder-publishes-after-a-purge.md). A purge also clears the loans, and dropped code is no longer relied on.

**Cost.** None.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
