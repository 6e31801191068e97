# `user.dir` refuses the statistics (open)

**Found by** a model tester.

**Shows as.** With `-Duser.dir`, a relative `--stats` is checked in another folder than it is written to, so the service may run as plain `java`.

**Cause.** `StatisticsFile.writable` makes the path absolute, which starts at `user.dir`. The file is opened by its relative path.

**Left to try.** Check the relative path. No fix was attempted.

**Test.** `faults/user-dir-refuses-the-statistics`, which is expected to fail.
