# Without cksum an AOT cache fitted any jar

**Found by** a model tester, at e0f0cbc.

**Showed as.** Stale classes in an image with no `cksum`.

**Cause.** Both sums were the empty text, as the tool's status was ignored.

**Fix.** A tool that fails stops `prepare`, and makes a start do without the cache.

**Cost.** None measured.

**Test.** `faults/aot/aot-without-cksum-fits-any-jar`. The launcher now looks in `/usr/bin` too, so the case puts a failing `cksum` first on `PATH` where it used to remove it.
