# A node's restart hides a silent instance from `revoke`

**Found by** a model, by reading.

**Shows as.** An instance is frozen, and its node restarts. `revoke` says "0 of 0" and exits with 0.

**Cause.** Rolls are only in memory.

**What failed.** A trial build wrote the whole roll into the node's store each second, and read it at a start. The case then passed. But `revoke` exited with 1 for an instance that had ended in order, both just before its node crashed and during an orderly restart. Each was run once, on one node.

To a node that returns, an instance that has ended meanwhile and one that is frozen look the same. So a stored roll trades this bug for an hour of false failures after ordinary restarts. Storing only those that are already known to be silent would narrow the bug, but not pass this case. That was not built.

**Fix.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
