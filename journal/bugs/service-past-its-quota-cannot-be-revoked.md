# A service far past its quota could not be revoked

**Found by** a model tester.

**Showed as.** After `--service-quota` was lowered, `revoke`, `pin` and `unpin` were refused as full.

**Cause.** Latches were exempt only up to 64 MiB past the quota, as nothing else bounded them.

**Fix.** Nodes now fix a latch's form, so there are only a few small entries for each number. [Some of them](often-pinned-build-cannot-be-revoked-when-full.md) are exempt from every limit, in a build that holds something.

**Cost.** None.

**Test.** `faults/cluster/service-past-its-quota-cannot-be-revoked`.
