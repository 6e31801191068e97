# A use after a hand-over can still be lost (open)

**Found by** a model, by reading.

**Shows as.** A node stops in order, starts again cut off, refuses an instance, and is replaced. `retire --unused-for` then drops that instance's build.

**Cause.** Its peers know only that its last shift was over. No message tells them of the later process.

**Fix.** None was built. The one sound rule counts every replacement as a use of every build, so nothing would expire where disks are replaced as a routine. `cluster/copying-counts-as-use` and `cluster/retire-drops-build-used-last` forbid that.

**Test.** `faults/cluster/use-after-a-hand-over-is-lost`, which is expected to fail.
