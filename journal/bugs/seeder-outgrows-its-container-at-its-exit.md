# A chosen seeder has no memory guard while it compiles at its exit, so a job that has done its work passes its limit there (open)

**Found by** a model tester, at 160ad050.

**D22, D15, B1. Crash.** A chosen seeder that exits by itself is killed for memory after its work is done, so a job ends with 137 in place of 0.

**Trigger.** `--auto-seed`, a memory limit, and an exit with more than 96 MiB left.

**Cause.** `Work.run` calls `MemoryGuard.work` only in its loop. `Seeder.finish` then compiles all that is hot for up to two minutes. Nothing stops it, gives memory back or collects its garbage. That added 90 to 185 MiB; one job reached 300% of plain `java`'s peak.

**Seen.** 4 of 4, at 512 MiB where plain `java` takes about 365; the control 0 of 4. The kernel killed a variant in a real group. So it did the shop sample, run as a job with 130 MiB of data and `MaxRAMPercentage=75`, where plain `java` took 333.

**Test.** `faults/seeding/seeder-outgrows-its-container-at-its-exit`, an expected failure.
