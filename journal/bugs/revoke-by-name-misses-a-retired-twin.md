# `revoke` by name missed a retired build of that name

**Found by** a model tester.

**Showed as.** One of a release's two builds was retired under a running instance. `revoke` of the name exited with 0, and that instance stayed warm.

**Cause.** A retire drops the names of a build, but takes no code out of its instances.

**Fix.** `revoke` of a name looks for retired builds of the same service that have no name and still have instances. It prints their fingerprints and exits with 1. It does not revoke them, since they may be other releases.

**Cost.** With the fleet key, any service's such build fails a `revoke` by name. One by fingerprint passes.

**Test.** `faults/cluster/revoke-by-name-misses-a-retired-twin`, which failed without the fix for its tester.
