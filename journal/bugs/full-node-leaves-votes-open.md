# A full node left the votes of a retire open

**Found by** a model tester, who was trying to break the fixes for retiring and full disks.

**Showed as.** A node with no room to pull restarted between its hold and its vote. The others kept their votes, and the build saved nothing.

**Cause.** A node took over votes only from rounds of pulling, and one without room ends none.

**Fix.** It takes them from the last word of each peer too.

**Cost.** None.

**Test.** `faults/disk/full-node-leaves-votes-open`.
