# With an archive, shared code read a field of an interface that was not initialized

**Found by** a model tester, at 160ad050.

**Showed as.** A plugin priced at 150 for 175, in 13 of 13 starts on both JDKs. Only the seeder needed the archive or AOT cache.

**Cause.** An archive keeps a pool's entries for all supertypes resolved, so the plugin's loader is never asked for such a name. C2 takes the class from the pool. Capture asked only the loader, found nothing, and took the instruction for a trap that needs no claim.

**Fix.** `capture/Resolution` looks where C2 looks: in the pool first. If the loader has not given that class, or its module does not export it, the entry claims that the instance's pool has resolved the same instruction to the same class. All the usual claims on the member follow. A handler with such a class refuses the entry.

**Cost.** An instance without the seeder's archive takes such an entry only once it has resolved that name itself. [The numbers](../unclaimed-facts.md#what-it-costs).

**Test.** `faults/claims/archived-pool-skips-an-initializer`, which now also demands shared code with the archive.
