# A retired build could not be revoked on a full disk

**Found by** a model tester, at 160ad050.

**Showed as.** `revoke FINGERPRINT` exited with 1 and said to retire a build, while that build's instances kept their code.

**Cause.** A revocation passed the limits only for a build with bytes, so that it could make no new build.

**Fix.** It passes for any build that has a record, as a retired one has.

**Test.** `faults/cluster/retired-build-cannot-be-revoked-when-full`, which failed before the fix.

**Cost.** None.
