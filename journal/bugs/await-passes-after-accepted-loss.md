# `await` passed for entries that were lost

**Found by** a model tester, at e0f0cbc.

**Showed as.** A seeder outlived `--accept-loss`, and reported 100% for code that the cluster no longer had.

**Cause.** Only a new epoch told a client that its saved code was gone, and a loss makes none.

**Fix.** Before each share, `Witnesses` publishes up to 128 of the process's saved entries again, without their chunks. Only nodes that have them acknowledge
that.

**Cost.** One more request for each share that is sent. A loss of under 2% of the entries may go unnoticed.

**Test.** `faults/seeding/await-passes-after-accepted-loss`.
