# `user.dir` refuses the statistics

**Found by** a model tester.

**Showed as.** With `-Duser.dir`, a relative `--stats` could be refused, and the service ran as plain `java`.

**Cause.** `StatisticsFile.writable` made the path absolute, which starts at `user.dir`. The file is opened by its relative path.

**Fix.** It checks the relative path.

**Cost.** None.

**Test.** `StatisticsFileTest`, and `faults/launcher/user-dir-refuses-the-statistics`, whose verdict rests on the clock.
