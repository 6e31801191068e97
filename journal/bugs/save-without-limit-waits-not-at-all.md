# `save(Long.MAX_VALUE)` did not wait

**Found by** a model tester, at e054201.

**Showed as.** It failed at once on a healthy cache.

**Cause.** The limit overflowed in nanoseconds.

**Fix.** `Clock.after` takes a century at most.

**Cost.** None.

**Test.** `faults/client/save-without-limit-waits-not-at-all`.
