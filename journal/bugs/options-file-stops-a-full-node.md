# A full node stopped when RocksDB could not write its options

**Found by** `faults/disk/full-node-is-mended-by-retire`, in one of ten runs on an overloaded machine.

**Showed as.** The node exited with `upkeep of the store failed: Unable to persist options`, just after a pack had found no room either.

**Cause.** Turning compactions off writes a file, for which the node lends 1 MiB. Something else had taken that, most likely the pack. RocksDB reports this failure without its code for a full disk.

**Fix.** Upkeep also knows a full disk by its words, and tries again.

**Cost.** None.

**Test.** `faults/disk/options-file-stops-a-full-node`, in which only the next few of those files find no room.
