# 'status' shows SEEDED 100% for a build of which no seeder has ever finished, once a second round has begun

**Found by** a model tester, at 160ad050.

**D10, O43. False success.** `status` shows `SEEDED` 100%, and `seeded_percent` 100, for a build of which no seeder has ever finished. It stays so when no seeder is left. `await` is not fooled.

**Trigger.** A build's seeders are stopped before they finish, an operator runs `reseed`, and one instance starts. It needs no traffic.

**Cause.** `AutoSeeding.of(Round)` takes any open round with a count above 1 for `RESEEDING`, and `hasFinished` takes that for a finished seeder. `Election.seat` raises the count whether or not a round was ever done.

**Seen.** 3 of 3; the controls before `reseed` held each time.

**Fix.** A status has the last finished round beside an open one. The stamps were stored all along, so [old stores](../one-state-of-seeding.md) tell it too.

**Test.** `faults/seeding/reseed-calls-an-unfinished-build-seeded` and `CohortsTest`.

**Cost.** One more note in a status while a later round is open.
