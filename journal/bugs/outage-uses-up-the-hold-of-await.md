# Outage uses up the hold of await

**Found by** a model tester.

**Showed as.** After an outage, `await` passed at once for a name's earlier build.

**Cause.** Its 10 s counted from its own start.

**Fix.** They count from the cache's return, and a timeout within them is then a failure.

**Cost.** Without `--run`, up to 10 s more after an outage.

**Test.** `faults/seeding/await-passes-before-a-late-seeder`, since `await` [needs a run](../a-record-for-each-build.md). Until then it was `outage-uses-up-the-hold-of-await`
