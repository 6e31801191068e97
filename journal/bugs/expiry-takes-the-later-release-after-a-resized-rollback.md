# Expiry took the later release after a rollback with another heap

**Found by** a model tester.

**Showed as.** A release expired, and came back with a heap that made another build. `expire` then dropped the service's newest release.

**Cause.** A release was known to have come back only by the epoch of one of its builds.

**Fix.** Each node that drops a build keeps a digest of its owner and code, and marks later builds of that code in its status. One member's word is enough. The case failed before the fix.

**Cost.** About 80 bytes for each retired release, for good. The fact is lost once every disk has been replaced, and is not known for a release that 5a990681 retired. [One more release is kept then](replaced-nodes-forget-retired-releases.md).

**Test.** `faults/cluster/expiry-takes-the-later-release-after-a-resized-rollback`.
