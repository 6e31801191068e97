# The search for damage missed a table's index

**Found by** a model tester.

**Showed as.** The node stayed ready, and its next start set the whole store aside.

**Cause.** `Scrubber` used the store's block cache, so the index came from memory.

**Fix.** It reads tables with options that have no cache.

**Cost.** The check reads each index from the disk. That was not timed.

**Test.** `faults/disk/damaged-index-acknowledges-saves`.
