# A recorded unpin undid a pin in another cluster

**Found by** a model tester, who was trying to break the fixes for retiring and full disks.

**Showed as.** An `unpin` that was sent again, without any key, to a new cluster with the same key took a pin away, and `retire` dropped the build.

**Cause.** A pin is a counter, which starts again in a new cluster.

**Fix.** An unpin has its cluster's id as its text, and nodes refuse any other.

**Cost.** The `unpin` of earlier releases is refused. What they have stored still counts.

**Test.** `faults/keys/replayed-unpin-undoes-pin`.
