# Four dead addresses stopped a client of three members

**Found by** a model tester, at 5a990681.

**Showed as.** It got no pack and saved nothing.

**Cause.** A cluster had to be half as large as the list.

**Fix.** Once all addresses were asked, the one cluster of three or more that answers is taken. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** If most addresses hang, the first answer counts after 3 s.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
