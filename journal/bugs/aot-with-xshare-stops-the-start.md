# --aot with -Xshare stopped the start

**Found by** a model tester, at e0f0cbc.

**Showed as.** The JVM refused `-XX:AOTCache` beside `-Xshare:off` or `-Xshare:auto`.

**Cause.** The launcher knew only `-Xshare:on`.

**Fix.** Any option for archives rules the cache out.

**Cost.** None measured.

**Test.** `faults/aot/aot-with-xshare-stops-the-start`.
