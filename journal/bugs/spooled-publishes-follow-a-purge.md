# An embedder's backlog followed a purge

**Found by** a model tester, and by a model reviewer who read the code.

**Showed as.** A program seeded with `Sharing.publish` but named no run. After a purge it saved the code that had waited in its spool.

**Cause.** A purge refuses later publishes only for a seeder, and the client knew a seeder only by its run.

**Fix.** A spool tells its client that it is a seeder's.

**Cost.** Such a program saves nothing after a purge until it is restarted.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
