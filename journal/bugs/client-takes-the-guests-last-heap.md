# The client takes a guest's last heap

**Found by** a model developer, as the limit of [an earlier fix](cached-code-takes-the-guests-heap.md).

**Shows as.** In a heap of 96 MB a table of 85 fits with no cache, and not with a seeded one. A table of 81 fits with both.

**Cause.** The client's buffers, and the names and claims of all that it has received, are on the guest's heap.

**What failed.** Dropping all received code at a full heap, which is that fix, does not free these.
In the case's guest, 10.7 MB were live after the failure with a seeded cache, and 8.1 MB with none. A scratch build kept all tables and entries in direct buffers, which left 8.6 MB.
Closing the client at a full heap as well left the same. That narrows the gap to half a megabyte of classes, names and threads, and does not close it. It is not in: its memory was never freed,
and would lie outside the heap's limit in a container.

**Fix.** [The runtime counts the guest's own objects](../guest-heap.md), and the host has room beside them.

**Test.** `faults/small/client-takes-the-guests-last-heap`, and `MemoryIT`.
