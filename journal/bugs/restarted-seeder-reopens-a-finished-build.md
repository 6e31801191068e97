# A restarted seeder reopens a finished build

**Found by** a model tester, in a fix that was not released yet.

**Showed as.** After a finished `--seed` seeder was restarted, instances were chosen to seed its build.

**Cause.** A build's notes kept only the latest word of runs that were started alike.

**Fix.** They keep the latest final note too.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeding/restarted-seeder-reopens-a-finished-build`
