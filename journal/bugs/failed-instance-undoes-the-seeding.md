# A failed instance undoes a build's seeding

**Found by** a model tester. Open. It came with the fix for [a guest that never served](await-passes-for-guest-that-never-served.md), which was worse: that opened the gate, and this shuts it.

**Showed as.** On the small runtime, a named instance exits with a status other than 0. The build's share is then 0%, and `await` fails, although all its code is saved.

**Cause.** `Announcer.withdrawShare` opens a new round, which drops everybody's share.

**Fix.** Not tried. A note could name its teller, so that only that one is withdrawn.

**Test.** `faults/failed-instance-undoes-the-seeding`, as an expected failure.
