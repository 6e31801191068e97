# Revoking a name missed the later builds of cd585b2e's agents and of the small runtime

**Found by** a model tester, at 160ad050.

**Showed as.** `revoke NAME` exited with 0, and the release shared code again with another heap.

**Cause.** Only traits with a name made a release. The earlier agent tells no name there, and the small runtime told no code either.

**Fix.** `Release` takes the name from the build's notes. The small runtime now tells its code and name. If nothing tells the release, `revoke` says so and exits with 1. An agent of cd585b2e sends its traits about a second after its first code, so that code is served until then.

**Test.** `faults/cluster/revoke-by-name-misses-later-builds-of-an-earlier-agent`, which failed before the fix, and `ReleaseSimulationTest`.

**Cost.** The small runtime's fingerprints change, as they do with each release of it.
