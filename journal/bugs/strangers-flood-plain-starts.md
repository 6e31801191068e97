# Strangers used up the series for plain starts

**Found by** a model tester.

**Showed as.** After 500 requests with made-up names, a real service's plain start was counted as `other`.

**Cause.** The first 500 names kept their places for good.

**Fix.** A service that has builds on the node always has its series. Of the others, the node keeps the 500 that were counted last.

**Cost.** While a flood lasts, it can still displace a service that has no build.

**Test.** `faults/keys/strangers-flood-plain-starts`.
