# One address of seven passed for the cache

**Found by** a model tester, in [the new rules for members](../one-owner-for-the-members.md), before their release.

**Showed as.** While six of seven nodes hung, a new client saved in a cluster of three at the seventh address.

**Cause.** The new rules took any cluster of three or more that answered alone.

**Fix.** As in 5a990681, it needs half as many members as there are addresses. A majority of its members among them will also do.

**Cost.** None is known. It was not timed.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
