# A seeder that failed undid another's share

**Found by** a model tester. It came with the fix for [a long boot](await-passes-for-a-long-boot.md).

**Showed as.** On the stock JVM, one seeder ended with 100%. Another of its name, which had no input on a socket, then failed. The build stayed at 0% with all its code saved.

**Cause.** The failure opens a new round, and a seeder that has ended cannot give its share again.

**Fix.** A seeder that has worked and succeeds stores its share in the last round of its series, as on [the small runtime](failed-instance-undoes-the-seeding.md).
And every seeder begins a new series. Otherwise such a share, if only a minority had it as the next seeder started, could later outrank that seeder's own.

**Cost.** A seeder [must ask for the last round](cut-off-seeder-loses-its-kept-share.md) as it ends. One that a signal stops [can still lose its share](failed-seeder-undoes-a-stopped-ones-share.md).

**Test.** `faults/seeding/failed-seeder-undoes-anothers-share`, `AnnouncerTest`.
