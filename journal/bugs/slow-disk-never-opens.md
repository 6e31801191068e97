# Open: a node on a very slow disk does not start

**Found by** a model tester, trying to break [the watchdog at a start](hung-read-has-no-watchdog.md), which caused it.

**Showed as.** With syncs of 13 s a node exited at each start. With 9 s it started. Before that fix it was ready after about 130 s. Nothing is lost.

**Cause.** `RocksDB.open` is one wait of at most a minute, and has about five syncs.

**Why it stays.** No fix was coded. The watchdog was kept, as such a node would say `stalled` during every commit anyway, while one that hangs at its start would never exit.

**Left to try.** Begin the wait anew whenever the opening thread's counts in `/proc/self/task/ID/io` have moved.

**Test.** `faults/slow-disk-never-opens`, expected to fail.
