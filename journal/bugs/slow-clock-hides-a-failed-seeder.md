# A slow clock hides a failed seeder

**Found by** a model tester.

**Showed as.** With no `--run`, `await` passed for the old build of a name. The new seeder had failed, its clock was 7 s behind, and the cache was slow.

**Cause.** The order of runs compared the clocks of two seeders.

**Fix.** `await` also looks at [the nodes' order](../order-of-builds.md) of namings, and passes only if the last seeder by each order is seeded. That order alone would not do, as an older seeder may reach the cache late. A JVM that cannot seed at all names no build, so only `--run` protects against its slow clock.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeding/await-passes-before-a-late-seeder`, since `await` [needs a run](../a-record-for-each-build.md). Until then it was `slow-clock-hides-a-failed-seeder`
