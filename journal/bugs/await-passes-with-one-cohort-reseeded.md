# After 'reseed', 'await --auto-seed' passes once one cohort is seeded again, although another that runs has had no new seeder

**Found by** a model tester, at 160ad050.

**D20, V10. False success.** After `reseed`, `await --auto-seed` exits with 0 and says "is seeded" once any one cohort is seeded again. Another cohort runs, has had no new seeder, and still gets its old code. The stage is `none`, though the nodes choose that cohort's next start.

**Trigger.** Two cohorts, `reseed`, and restarts of one before the other.

**Cause.** `AutoSeeding.of` asks whether any round has met the request (`anyMatch`), and not each. `Repairs.seeded` likewise ends the stage at the first cohort.

**Seen.** 3 of 3; the three controls held each time.

**Fix.** Each cohort is judged by its own last finished round, in the [one stored state](../one-state-of-seeding.md). The stage of the repair follows from those, and nodes no longer write its end.

**Test.** `faults/seeding/await-passes-with-one-cohort-reseeded` and `AwaitAutoSeedTest`.

**Cost.** A cohort that never starts again keeps the stage at `reseed_asked`. It does not hold `await`.
