# A node that was cut off brought a revoked release back

**Found by** a model tester, at 160ad050.

**Showed as.** A later build's first code reached only a node that lacked the revocation. Once the partition healed, all nodes served it.

**Cause.** A release's revocation was applied only as a publish came in, and not to what was pulled.

**Fix.** A node looks up the release's revocation before each answer with code or profiles, and in each status. It stores a revocation as soon as it reads its name in a peer's log, so a read that has waited for a majority knows of it. See [the design](../a-release-defined-once.md).

**Test.** `faults/cluster/cut-off-node-brings-a-revoked-release-back`, which failed before the fix, and `ReleaseSimulationTest`.

**Cost.** A node reads a build's names and traits again after each change of that build.
