# A table on a full disk got no parity

**Found by** a model reviewer.

**Showed as.** With 500 MiB free, one changed bit in a new table cost a lone node all 200 entries.

**Cause.** Parity was written only above the reserve of 512 MiB, though tables are written below it.

**Fix.** Parity is written whenever there is room for a pull. It is now also synced, so a power cut does not take it. No test shows that part.

**Cost.** Two syncs for each table, on the upkeep thread. A disk that is too full to pull still gets no parity.

**Test.** `faults/disk/full-disk-gets-no-parity`, which failed without the fix.
