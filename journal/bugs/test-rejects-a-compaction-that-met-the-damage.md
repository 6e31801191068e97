# A test took a true line of the store's for a fault

**Found by** a run of all checks, in `RocksDiskTest.open_fileCutOrChangedAnywhere_hasEverythingOrIsSetAside`.

**Showed as.** Beside `mending the store`, the log said `upkeep of the store failed, and is begun again`, about the same table.

**Cause.** The test was wrong. A store that opens with two tables in level 0 compacts them at once, and that can meet the damage before the start's own reading does. The node mends the table, says so, and begins the compaction again. All six keys were there. The test's store is in that state only if its last close came before a compaction and after the parity.

**Fix.** The test takes that line, but only beside the mending of the very table that it damaged, and only if the line names that table. Before, it took the mending of any table. It now reads the log after the close, so it sees later lines too. Its store also reads every table at the start, where a crowded machine could use up the usual half second.

**Test.** With the store put into that state and a pause of 0.3 s after the start, the old assertion failed 4 runs of 4 with the same lines, and the new one none of 4.
