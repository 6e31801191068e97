# A start that no node answers uses a revoked AOT cache (open)

**Found by** a model.

**Shows as.** The first start on a folder since the revocation loads its classes from the file, if no node answers within 100 ms.

**Cause.** No start may wait for a slow cache, and a JVM cannot give the file up later.

**Fix.** None. Doing without the file would let a dead cache delay each start by seconds. [The instance deletes the file once it reaches a node, and `revoke` counts it](revoke-misses-instances-of-an-aot-cache.md).

**Test.** `faults/aot/unanswered-start-uses-a-revoked-cache`, which is expected to fail.
