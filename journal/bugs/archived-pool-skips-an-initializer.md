# A seeder with an archive of classes claims nothing of a plugin's indirect supertype: shared code reads 0 from an interface that is not initialized (open)

**Found by** a model tester, at 160ad050.

**Promises:** B1, B3, J5, J56, J57. **Severity:** wrong answer, silent.

**Trigger.** The seeder has `-XX:SharedArchiveFile` or `-XX:AOTCache`. A plugin names an indirect supertype from another loader, as in `Pricing.SURCHARGE`, and the instance has not read that field yet. Shared code reads 0 or null, and the interface's initializer never runs. The instance needs no archive.

**Cause.** The JDK archives a pool's entries for all supertypes as resolved, so the plugin's loader is never asked for that name. C2 takes the class from the pool. `capture/Resolution.type` looks it up by `loader.bound(name)`, gets nothing, and treats the instruction as a trap. So `Instructions.claim` makes no `Initialized`, `Visible`, `Exported` or member claim.

**Seen:** wrong in 13 of 13 starts, on JDK 25 and 21. Controls without an archive: 0 of 10.

**Test.** `faults/claims/archived-pool-skips-an-initializer`, an expected failure.
