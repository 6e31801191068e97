# A cache made a guest with a very large build run out of memory sooner

**Found by** a model, as what [an earlier fix](installed-code-takes-the-guests-heap.md) left. Another model wrote the case.

**Showed as.** In a host's heap of 40 MB, a guest held 60 rows without a cache and 16 with one. With 48 MB it held 94 either way.

**Cause.** A guest keeps a quarter of its room however large its build is. If the host lacks that much, the host's heap fills first, and cached code lies there too.

**Fix.** An instance runs without the cache if its build, with all classes initialized, would push the guest down to that quarter. That is decided at the start, since a client that had once run would have left its tables in the heap.

**Cost.** A large build in a small heap is cold, even if its guest uses few of the classes. The estimate counts bytes and not routines, so it is too low for a build of very many tiny methods.

**Test.** `faults/small/cache-takes-the-heap-of-a-large-guest`.
