# 'await --auto-seed' passes while a cohort runs that has had no seeder, as long as none of its instances has been chosen

**Found by** a model tester, at 160ad050.

**D20. False success.** `await --auto-seed` exits with 0, and `status` shows 100%, while a cohort of the build runs and has had no seeder. The same command fails as soon as one of that cohort's pods is chosen.

**Trigger.** Two cohorts, of which one has not bid. Here its pod has under 160 MiB of room. By reading, the 10 s that a tight pod waits, and the 5 s without `--program`, do the same for that long. The known issues have only a *build* with no code.

**Cause.** `AutoSeeding.of` knows a cohort only by its round's stamp, which a chosen seeder causes. `Attendance` knows each follower's cohort, but the census leaves it out.

**Seen.** 3 of 3; both controls held each time.

**Fix.** Nodes tell which cohorts follow or bid, and one that the [one stored state](../one-state-of-seeding.md) does not list is not seeded. A first bid also stores the cohort.

**Test.** `faults/seeding/await-passes-for-a-cohort-without-a-seeder` and `AwaitAutoSeedTest`.

**Cost.** One stamp for such a cohort, and one more request of `status`.
