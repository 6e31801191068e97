# Empty chunks stopped a node

**Found by** a model, by reading.

**Showed as.** 300 publishes of 64 kB each waited for a slow disk, and the node ran out of heap.

**Cause.** Each held 65,536 empty chunks, or 6 MB of heap. Only the bytes on the wire were counted.

**Fix.** All waiting publishes together may have 262,144 chunks. Further ones are refused as busy.

**Cost.** Such a publisher tries again.

**Test.** `faults/cluster/empty-chunks-stop-a-node`, which failed without the fix.

**It came back** in a run of the checks, once nodes took 64 new connections in a round. A refused publish stayed in memory until its refusal was sealed, and a loop reads all that has come before it does that. 160ad050 dies of this too, if the publishes come at once on connections that it has. An answer that is given on the event loop is now sealed at once. The case has that trial too, which fails on 160ad050.
