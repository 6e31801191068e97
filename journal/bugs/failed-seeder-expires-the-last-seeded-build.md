# A failed seeder expired the last seeded build

**Found by** a model tester.

**Showed as.** The next release's seeder died in its boot, and `expire` dropped the only build that had been seeded.

**Cause.** Any note of a run counted as a seeding, whatever its state.

**Fix.** The last of the builds whose seeding has finished stays too.

**Cost.** One more build may be kept for a service.

**Test.** `faults/cluster/failed-seeder-expires-the-last-seeded-build`.
