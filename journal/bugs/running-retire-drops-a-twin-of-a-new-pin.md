# A running retire dropped the twin of a build that had just been pinned

**Found by** a model tester, at 160ad050.

**Showed as.** `pin FINGERPRINT` and an overlapping `retire --unused-for` both exited with 0, and the release's other build was gone.

**Cause.** A shared pin existed only in the retiring tool's first survey.

**Fix.** `pin` stores its pin in each build of the release that it sees. For later builds, a node tells every retire of a twin's pin, and takes no pin while it holds a twin. That also stops the tools of earlier releases. See [the design](../a-release-defined-once.md).

**Test.** `faults/cluster/running-retire-drops-a-twin-of-a-new-pin`, which failed before the fix, `PipelineTest` and `ReleaseSimulationTest`.

**Cost.** A pin waits for one round of pulls, and takes two publishes for each build. A retire's first two steps each look through the owner's builds.
