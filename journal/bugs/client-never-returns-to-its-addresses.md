# A client never returned to its own addresses

**Found by** a model tester, at 5a990681.

**Showed as.** When its name service failed, it stayed with the learned names.

**Cause.** Learned names replaced the given list.

**Fix.** The given addresses are kept, and each member is called where it last worked. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** None measured.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
