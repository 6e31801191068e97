# A data folder that existed was never synced

**Found by** a model that reviewed the code of e0f0cbc.

**Showed as.** It was not seen. A power loss could take away a folder that an operator or a crashed start had made.

**Cause.** Only the parents of folders that the node created were synced.

**Fix.** A first start syncs every parent on the same file system.

**Cost.** None.

**Test.** `RocksDiskTest.open_foldersThatAnOperatorMade_syncsEachParent`, which records the syncs. No power was cut.
