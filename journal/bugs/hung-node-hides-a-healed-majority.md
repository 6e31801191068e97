# A hung node hid a majority that had healed

**Found by** a model tester, at 5a990681.

**Showed as.** Entries and revocations came 6 to 7 s late.

**Cause.** A race asked each node once, and then waited up to 12 s for the silent one.

**Fix.** Meanwhile it asks the others again, one every 400 to 800 ms. A publish stops waiting for nodes that are too few to save. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** About as many requests in such an outage as in any other.

**Test.** `FollowingTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
