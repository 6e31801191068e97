# A pin missed the other builds of a release with no name

**Found by** a model tester, at 160ad050.

**Showed as.** `pin` exited with 0, the release got a build for another heap, and `retire --unused-for` dropped that. The release had no name, or its instances ran cd585b2e.

**Cause.** Pins were shared only among builds whose traits held a name. Expiry and `pin NAME` had other rules.

**Fix.** `Release` alone says which builds belong together. It takes the name from the build's notes where the traits lack it, and code with no name is a release too. See [the design](../a-release-defined-once.md).

**Test.** `faults/cluster/pin-misses-builds-of-its-release`, which failed before the fix, and `ReleaseSimulationTest`.

**Cost.** A pin now keeps more: every build of the same unnamed code.
