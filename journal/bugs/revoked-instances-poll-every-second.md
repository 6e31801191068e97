# A revoked build's instances polled every second for ever

**Found by** a model's review.

**Showed as.** Each made twenty times the requests of an idle follower, for as long as it ran.

**Cause.** `revoke --expect` counts only instances that have confirmed within 3 s, so that one that has ended cannot stand in for a frozen one. So they repeated their confirmation whether or not anybody counted.

**Fix.** After its first confirmation an instance makes long polls, which the `ConfirmationBook` holds with heartbeats. When a tool counts, the node answers those, and holds none for 3 s. So a count still rests on fresh words alone. Counting a held poll as a confirmation was rejected, since a vanished machine keeps its connection.

**Cost.** A tool's first question finds fewer instances, and they are back within a second. Instances of 160ad050 poll as before.

**Test.** `ConfirmingTest`, and `FollowingTest.revocation_isConfirmed...`.
