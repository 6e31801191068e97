# `revoke` passed when it lost the nodes

**Found by** a model tester.

**Showed as.** With its link down, it printed "0 of 0" and exited with 0 while an instance kept the code.

**Cause.** A node that did not answer counted as one with no instances.

**Fix.** `Muster` passes only on a round in which every member has given its roll. See [the design](../accounting-for-revoked-code.md).

**Cost.** With a member down, the revocation takes effect but the command exits with 1.

**Test.** `faults/cluster/revoke-passes-when-it-loses-the-nodes`.
