# A seeder took 40 s to exit while the cache was down

**Found by** a model tester, at e0f0cbc.

**Showed as.** A supervisor would have killed it before it wrote `--stats`.

**Cause.** It waited 20 s for its code and 20 s for its share, signal or not.

**Fix.** Both have one limit: 20 s, or 3 s once a signal has come.

**Cost.** After a signal, a slow cache may not get the last entries.

**Test.** `faults/client/seeder-exit-waits-40s-for-dead-cache`.
