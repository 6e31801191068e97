# A revoke of a retired build misses its release (open)

**Found by** a model tester, at e8a97240. At 642e7c48 a fingerprint covered no other build at all, and the manual did not say that it would.

**Shows as.** A release with no name has builds for two heaps. An operator retires one, which takes no code out of instances, and then revokes it by its fingerprint. The command exits with 0, and a new instance with the other heap installs shared code. Without the retire it installs none.

**Cause.** `RevokePlan.standIns` goes by the build's present notes, which the retire has dropped. The nodes still tell its former releases, but only `missedIn` reads those.

**Test.** `faults/cluster/revoke-of-a-retired-build-misses-its-release`, an expected failure.
