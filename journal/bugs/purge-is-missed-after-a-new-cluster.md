# purge-is-missed-after-a-new-cluster (open)

**Found by** a model.

**Shows as.** A client that has outlived a cluster in which its build was purged keeps code that the new cluster purges while it is away.

Class: W (a false success)

Takes: a fault, after unusual use

Promise: docs/guarantees.md: "An instance that has missed a revocation and its purge drops the code when it is back".

Shows: a build is purged, and the cluster is deployed anew under a running client. That client then misses a revocation and its purge, and keeps the code.

Cause: `Inbox.hear` keeps the highest count of purges that it has heard, from whichever cluster.

**Fix.** None yet.

**Test.** `faults/client/purge-is-missed-after-a-new-cluster`, which is expected to fail.
