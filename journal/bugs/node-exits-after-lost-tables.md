# A node exited once its lost tables were whole again

**Found by** a model's record of a cluster under faults.

**Showed as.** A retire's compaction replaced a node's deleted tables. The node became ready, and stopped 2 ms later.

**Cause.** Its upkeep had failed on a deleted table. The node held that failure back while it lacked files, and acted on it afterwards.

**Fix.** Such a failure is logged and forgotten, and the work is begun again. A cause that lasts shows again.

**Cost.** Damage that is met while a table is lacking stops the node only in the next round of its search.

**Test.** `RocksDiskTest.commit_upkeepFailedOnlyWhileATableWasLacking_goesOnOnceItIsWhole`.
