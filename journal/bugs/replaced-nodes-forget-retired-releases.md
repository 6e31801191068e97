# Replaced nodes forgot the retired releases

**Found by** a model tester.

**Showed as.** After all disks had been replaced, a rollback with another heap again made `expire` drop the newest release.

**Cause.** [The fix](expiry-takes-the-later-release-after-a-resized-rollback.md) kept its fact only on the nodes that had dropped the build.

**Fix.** A node's status says of each retired build whether it knows its code. If no member does, the service keeps one more release. The case failed before the fix.

**Limit.** Rollbacks to two such releases in a row, each with other options, still cost the newest, until [a later fix](two-rollbacks-expire-the-newest-release.md).

**Cost.** Such a service keeps two releases for good. Each retired build takes 20 bytes more of a status.

**Test.** `faults/cluster/replaced-nodes-forget-retired-releases`.
