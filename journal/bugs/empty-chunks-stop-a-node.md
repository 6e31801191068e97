# Empty chunks stopped a node

**Found by** a model, by reading.

**Showed as.** 300 publishes of 64 kB each waited for a slow disk, and the node ran out of heap.

**Cause.** Each held 65,536 empty chunks, or 6 MB of heap. Only the bytes on the wire were counted.

**Fix.** All waiting publishes together may have 262,144 chunks. Further ones are refused as busy.

**Cost.** Such a publisher tries again.

**Test.** `faults/cluster/empty-chunks-stop-a-node`, which failed without the fix.
