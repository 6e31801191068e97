# A chosen seeder forgot the members

**Found by** a model tester, at 5a990681.

**Showed as.** It said that the cache was away, and kept its place.

**Cause.** Its new client began from the given address, which was dead.

**Fix.** An instance's clients, its candidacy and its profiles share one `Bearings`. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** None measured.

**Test.** `faults/seeding/chosen-seeder-forgets-the-members`.
