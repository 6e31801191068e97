# "reseed" says that the next starts will seed a build again, but none is chosen once ten of its seeders have been killed

**Found by** a model tester, at 160ad050.

**Promise:** V9. `reseed` has any build seeded again by its next starts.

**Severity:** false success. The build stays half seeded.

**Trigger:** Ten chosen seeders of a build are killed, as in a crash loop, so that its seeding is `given up`. The operator mends the cause and runs `reseed NAME`. It prints that the next starts will seed the build again, and exits with 0. None of them is chosen.

**Cause:** `Election.reseed` only raises `wantedRound`. `Election.callsForARound` also needs `Losses.allowAnother`, which is false for good at ten deaths. `ReseedCommand.check` does not look at that stage. By reading, a `reseed` does not end the waits after the fifth loss either.

**Seen:** 2 of 2, with 0 of 3 starts chosen. Control, a build whose seeder has finished: 0 of 2. The nodes' waits make the case take 25 minutes.

**Fix.** A round for a `reseed` begins whatever was lost before, and counts its losses from 0. A build that has given up before its first code now gets a stamp, so that `reseed` finds it. `doctor` says No for such a cohort.

**Test.** `faults/seeding/reseed-passes-for-a-build-that-has-lost-its-seeders`, which runs by hand. CI has `ElectionTest.reseed_afterSeedersKeptDying_hasStartsChosenAgain` and `CohortsTest`.

**Cost.** If the cause is not mended, each `reseed` can cost ten more instances.
