# A stale list of full length never led to the members

**Found by** a model tester, at 5a990681.

**Showed as.** With one live address of three, nothing was saved and `pin` failed.

**Cause.** A list as long as the cluster was taken for right.

**Fix.** The roster comes with each answer, and the client looks for every member that it has no working place for. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** None measured.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
