# `revoke` by name missed a silent or refilled twin

**Found by** a model tester.

**Showed as.** One of a release's builds was retired under an instance. If that was frozen, or the build had new code without the name, `revoke` of the name exited with 0.

**Cause.** [The first fix](revoke-by-name-misses-a-retired-twin.md) looked only at empty builds, and at the census, which has no silent instances.

**Fix.** It counts the instances of each nameless retired build of the service as it does a revoked build's.

**Cost.** One more round trip for each such build, after the revocation is saved.

**Test.** `faults/cluster/revoke-by-name-misses-a-silent-or-refilled-twin`, which failed without the fix for its tester.
