# An old tool's retire ended a revocation

**Found by** a model tester.

**Showed as.** A running seeder then published the code again.

**Cause.** Only the tool checked for a revocation.

**Fix.** A purge says that it is one. No node holds or votes for another retire of a revoked build.

**Cost.** The tools of 5a990681 cannot purge on upgraded nodes.

**Test.** `faults/cluster/old-retire-ends-a-revocation`.
