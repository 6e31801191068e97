# A named seeder does not end the round

**Found by** a model tester.

**Showed as.** `await` passed, yet the first two instances of the rollout were chosen to seed.

**Cause.** Only a bid ended a round, and a seeder with `--seed` makes none.

**Fix.** The election reads the runs of its cohort. A final note ends the first round. Code is no longer taken for a finished round if each named seeder has failed or still owes its evidence. A later round, which a lack has called for, still ends only by a chosen seeder.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeding/named-seeder-does-not-end-the-round`
