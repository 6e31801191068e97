# A table that was deleted while it was written lost every entry

**Found by** a model, from reading.

**Showed as.** All tables were deleted on all nodes during a flush. The nodes exited, and so closed the only copies.

**Cause and fix.** See [checking the store](../checking-the-store.md#a-table-that-is-deleted-while-it-is-written).

**Test.** `faults/disk/table-deleted-while-it-is-written`.
