# A disk that was full for a moment stopped a node

**Found by** a model that reviewed the fixes.

**Showed as.** One write of a table failed for lack of room, and the node exited.

**Cause.** RocksDB only counts a failed flush. The node judged the cause by the room that the disk had afterwards.

**Fix.** The flush is begun again, also while the node lacks tables. The node exits at the third failure with room, counted since the store was last idle.

**Cost.** A node whose flushes all fail exits some seconds later. What it acknowledges meanwhile is in its log.

**Test.** `faults/disk/full-moment-stops-a-node`, which failed without the fix.
