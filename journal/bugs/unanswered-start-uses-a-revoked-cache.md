# A start that no node answers uses a revoked AOT cache

**Found by** a model.

**Shows as.** The first start on a folder since the revocation loads its classes from the file, if no node answers within 100 ms.

**Cause.** No start may wait for a slow cache, and a JVM cannot give the file up later.

**At first.** None. Doing without the file would let a dead cache delay each start by seconds. [The instance deletes the file once it reaches a node, and `revoke` counts it](revoke-misses-instances-of-an-aot-cache.md).

**Left to try.** The launcher could do without the file unless a node calls it usable. Healthy starts would seldom lose by that: on loopback, at a load of about 100 on 32 cores, a node answered all of 120 starts in time, half of them under `checks.stall`. But a host whose round trip exceeds 50 ms would never use a fetched file. Each case that starts from one would also have to allow for a late answer.

**Test.** `faults/aot/unanswered-start-uses-a-revoked-cache`, which is expected to fail.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
