# A revoked release's later build was served before its traits were heeded

**Found by** `ReleaseSimulationTest`, in one of 2,000 schedules, and a second way by reading.

**Showed as.** A fetch brought the code of a later build of a revoked release.

**Cause.** A fetch reads the disk, which has a commit a moment before the node's summary of the build changes. What was known of the build's release was kept until that summary changed. Also, a node copied a peer's entries from a random place on, so it could have code and no traits. It would have stayed so if that peer was the only one with them, and died.

**Fix.** Until a build's traits are known, each fetch reads them from the disk after the code. A node logs a publish's notes before its code, and copies a build's first 32 entries in that order.

**Test.** `LaterBuildsTest` and `PullingTest`, which both fail without their part.

**Cost.** Two more looks at the store for each fetch of a build with no traits. Two pullers may both fetch a new build's first batch.
