# An upgrade ended 160ad050's revocation of a name

**Found by** a model tester, at 642e7c48.

**Showed as.** 160ad050 had revoked every later build of a name that had no code yet. Upgraded nodes served those builds.

**Cause.** [An earlier fix](a-name-stood-for-unknown-code.md) deleted the stand-in for a name alone, and with it the reading of those that were stored.

**Fix.** The nodes read it again. `revoke` also writes it again, but only for a name with a version that tells its service, which is not given to one release after another.

**Test.** `faults/cluster/upgrade-ends-a-revocation-by-name`, which failed before the fix, and `PipelineTest`.

**Cost.** None.
