# A pin holds no other build of its release if the instances have no --name or still run cd585b2e, so "retire --unused-for" drops those (open)

**Found by** a model tester, at 160ad050.

**Promise:** O47 and O11. A pin holds all builds of its release, also later ones. Builds with the same code and name are one release.

**Severity:** loss.

**Trigger:** Upgraded nodes and tools. A release has no `--name`, as in the README, or has one while its instances still run cd585b2e. `pin` exits with 0. The release gets a second build, for another heap. `retire --unused-for` drops that one; `expire` chooses in the same way.

**Cause:** `Releases.idOf` falls back to the fingerprint unless `Traits.isNamed`, so `withPinsShared` finds no twin. `Lineages.areOneRelease` and `Releases.areOne` do count such builds as one release.

**Seen:** both forms 3 of 3. Control, a named release of this agent: 0 of 3.

**Test.** `faults/cluster/pin-misses-builds-of-its-release`, an expected failure.
