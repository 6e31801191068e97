# An upgrade of the small runtime split a release in two

**Found by** a model tester, who was given [the definition of a release](../a-release-defined-once.md) to break.

**Showed as.** After a rollback, `expire` dropped the newest release. `revoke NAME` missed a later build on the runtime of 160ad050.

**Cause.** That runtime tells no digest of its code, so its builds go by their name, and today's go by code and name.

**Fix.** Expiry takes a build with no digest for one of any release with its name, also after a retire. `revoke` of a name with a version also revokes that program's builds of the name that tell no digest.

**Test.** `faults/cluster/upgraded-small-runtime-splits-a-release`, which failed before the fix.

**Cost.** One more stand-in for each such revocation. A name with no version still links no such builds.
