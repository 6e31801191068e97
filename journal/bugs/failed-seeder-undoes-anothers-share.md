# A seeder that fails undoes another's share (open)

**Found by** a model tester. It came with the fix for [a long boot](await-passes-for-a-long-boot.md), which was worse: that bug let `await` pass.

**Shows as.** On the stock JVM, one seeder ends with 100%. Another of its name, which had no input on a socket, then fails. The build stays at 0% with all its code saved, until it is seeded again.

**Cause.** The failure opens a new round, and a seeder that has ended cannot give its share again.

**Left to try.** Call `keepSeeded` in `Seeder.finish`, as [the small runtime does](failed-instance-undoes-the-seeding.md). No attempt was coded: it changes the last note of every seeder, and came too late to be tested beside those that still run.

**Test.** `faults/failed-seeder-undoes-anothers-share`, which is expected to fail.
