# A replaced node took a build's last use with it

**Found by** a model tester, at 5a990681.

**Showed as.** An instance followed a cut-off node for 3 s. After that node was replaced, `retire --unused-for` dropped the build.

**Cause.** Only that node knew of the use. `retire` and `expire` took the uses that the members still knew for all that there were.

**Fix.** If a disk is replaced or its member removed, any build [may have been used until then](../lost-uses.md), and `--unused-for`, `--keep-last` and `expire` allow for it.

**Cost.** After a node is replaced, nothing expires for as long as the policy's time, unless the operator gives `--ignore-lost-uses`. A status has a new field. Tools of 5a990681 are not told.

**Test.** `faults/cluster/last-use-is-lost` and `faults/cluster/removed-member-takes-its-uses-along`, which both failed without the fix, and `ExpiryTest`.
