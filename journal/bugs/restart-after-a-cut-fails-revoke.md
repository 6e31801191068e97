# After a cut, a node's restart makes `revoke` count an instance that has ended

**Found by** a model that tested 8ede359a. Its parent passes the case.

**Shows as.** An instance loses touch, goes on at another node, and ends there. `revoke` passes. Once that node restarts, `revoke` exits with 1 until an hour after the cut. After four cuts of 6 s and two restarts it counted three of six JVMs.

**Cause.** The half-open connection delivers its orderly end when the cut heals, so the first node keeps the instance as lost. Only the other node's later word overrules that, and rolls are only in memory. Before, the first node got a reset, which was a false success for a frozen instance.

Since ababee9c the same happens without a restart if 33,000 other clients end at both nodes: the lost sighting stays, and the end is crowded out. That ran once, and has no case.

**Fix.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
