# A table that hung stopped all upkeep, unseen

**Found by** a model tester. It came with the fix that [opens the tables](deleted-tables-were-never-opened.md).

**Showed as.** An old table's reads hung after a start, and the node said `ready` for good.

**Cause.** Nothing watched the read that opens a table.

**Fix.** It is a wait like any other, so the node stalls and then exits.

**Cost.** None.

**Test.** `faults/disk/hung-table-stops-upkeep-unseen`, whose verdict rests on the clock.
