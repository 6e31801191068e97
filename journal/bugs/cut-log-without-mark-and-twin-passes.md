# A store without both commit marks passed for whole

**Found by** a model tester, at 5a990681.

**Showed as.** With `last-commit` emptied, `twin-mark` deleted and the log cut, a lone node called 11 of 20 saved entries absent.

**Cause.** A missing twin was taken for a store of a release that wrote none.

**Fix.** Each commit's mark in the store now says that there is a twin. If no commit is left, `last-commit` shows it, as the twin is made first. Earlier releases never read a mark's value, so they open such a store as before.

**Cost.** A byte for each commit.

**Test.** `faults/disk/cut-log-without-mark-and-twin-passes`.
