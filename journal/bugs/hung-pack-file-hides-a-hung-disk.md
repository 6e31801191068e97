# A hung pack file hid a hung disk

**Found by** a model tester.

**Showed as.** If its first write to a hung disk was a new pack's file, a node fell silent, and neither said `stalled` nor exited.

**Cause.** The spool made the file under its lock, on which the other threads then waited, and the watchdog knew only of the store's waits.

**Fix.** The spool does no I/O under that lock. Making, writing, sending and closing a pack's file are watched like the store's reads.

**Cost.** Two writes to a thread's counter for each such call. Not measured.

**Test.** `faults/disk/hung-pack-file-hides-a-hung-disk`, for the making.
