# Expiry takes the later release after a rollback

**Found by** a model tester.

**Showed as.** After a rollback to a release that had expired, `expire` dropped the later release.

**Cause.** A retire wipes a build's dates, so the old release passed for the newest.

**Fix.** A release with a build past its first epoch is kept, but takes no place in `Newest`. An expired release that returns only with other JVM options still looks new, as nothing is left of its code's digest.

**Cost.** One more release stays until the next new one.

**Test.** `faults/cluster/expiry-takes-the-later-release-after-a-rollback`
