# Revoking a retired build missed the rest of its unnamed release

**Found by** a model tester, who was given [the definition of a release](../a-release-defined-once.md) to break.

**Showed as.** `revoke FINGERPRINT` exited with 0, and the release's other build was still served.

**Cause.** A retired build has no traits, and `revoke` did not ask what it had been.

**Fix.** It takes the release from what the nodes keep of the retire. Nodes of 160ad050 kept none for a build with no name, so such a build is revoked alone.

**Test.** `faults/cluster/revoke-of-a-retired-build-misses-its-release`, which failed before the fix.

**Cost.** None.
