# The client takes a guest's last heap (open)

**Found by** a model developer, as the limit of [an earlier fix](cached-code-takes-the-guests-heap.md).

**Shows as.** In a heap of 96 MB a table of 85 fits with no cache, and not with a seeded one. A table of 81 fits with both.

**Cause.** The client's buffers, and the names and claims of all that it has received, are on the guest's heap.

**What failed.** Dropping all received code at a full heap, which is that fix, does not free these. To close the client for good, or keep its tables off the heap as the agent does, was not tried.

**Test.** `faults/client-takes-the-guests-last-heap`, which is expected to fail.
