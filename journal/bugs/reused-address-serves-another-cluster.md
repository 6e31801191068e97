# A reused address served another cluster's pack

**Found by** a model tester, at 5a990681.

**Showed as.** A third of the starts with an old list took an empty pack for whole.

**Cause.** No answer to a read named its cluster.

**Fix.** Each does. One whose roster has a minority of the given addresses waits until the others were asked. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** Each answer is longer by the roster.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
