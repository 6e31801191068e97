# Cached code made a guest run out of memory sooner

**Found by** a model, by reading. Another model reproduced it.

**Showed as.** A guest with 6.6 MB of classes counted the rows that fitted its heap.

| The host's heap | Without a cache | With one | Both, after the fix |
| --- | --- | --- | --- |
| 96 MB | 764 | 704 | 657 |
| 64 MB | 447 | 180 | 210 |
| 96 MB, with the calls after the heap is full | 764 | The instance exited with 1. | 657 |

**Cause.** [The runtime's part of the heap](../guest-heap.md) was a fixed share, and nothing held installed code or the build to it. A warm instance has code for routines that a cold one never finds hot.

**Fix.** When the host's heap is full, `CodeSpace` discards the code that has run least, down to an eighth of that part. What the build takes beyond its own share is taken from the guest's limit. That is counted from class files and initializations, which are the same with and without a cache.

A fixed limit on code would have slowed small guests in small heaps. Discarding all code would have made one request for a huge array cost a service its speed.

**Cost.** Beside a build that outgrows its share, a guest without a cache has less room than before, as the table shows. Discarded code is compiled locally once it is hot.

**What is left.** The build's size is an estimate, and the guest keeps a quarter of its room so that small guests still run. If a build takes most of the host's heap, the host decides again.

**Test.** `faults/small/installed-code-takes-the-guests-heap`, which failed without the fix.
