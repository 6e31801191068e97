# Unpinning an old release unpinned the live one

**Found by** a model tester, at e054201.

**Showed as.** Two releases had the same code. After `pin pay-2.1` and `unpin pay-2.0`, the next `retire` dropped pay-2.1.

**Cause.** A build has one pin, and only `retire` refused one of its several names.

**Fix.** `unpin` refuses that too, and takes such a build by its fingerprint.

**Cost.** A pipeline that unpins the last release by name fails for such a release, and the build stays pinned.

**Test.** `faults/cluster/unpin-of-old-name-unpins-live-release`.
