# A build that was seeded on nodes of 0.6 escaped its revoked release

**Found by** a model tester, at 642e7c48.

**Showed as.** The nodes went back to 0.6, a revoked release got another build, and the upgraded nodes served it.

**Cause.** As in [the cut-off node's case](cut-off-node-brings-a-revoked-release-back.md).

**Fix.** The same. Nodes of 0.6 still serve such a build while they run.

**Test.** `faults/cluster/going-back-brings-a-revoked-release-back`, which failed before the fix.

**Cost.** None beyond that fix's.
