# Stopped idle seeder counts as finished

**Found by** a model tester.

**Showed as.** A chosen seeder that got SIGTERM before any traffic ended the round.

**Cause.** Its last compiles counted as complete, whatever had ended it.

**Fix.** A seeder that was cut short is not complete.

**Cost.** Such a seeder is replaced.

**Test.** `faults/seeding/stopped-idle-seeder-counts-as-finished`
