# An outage moved a client to another cluster

**Found by** a model tester, at 5a990681.

**Showed as.** After 18 s without its nodes, a client saved into the cluster at a removed member's address.

**Cause.** After a failure it took whichever cluster answered.

**Fix.** A client leaves its cluster only for one that has taken its place. A removed member's address does not count for that. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** A cluster that is deployed anew at a minority of the addresses is found after a minute.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
