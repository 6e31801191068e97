# A cache makes a guest with a very large build run out of memory sooner (open)

**Found by** a model, as what [an earlier fix](installed-code-takes-the-guests-heap.md) left. Another model wrote the case.

**Shows as.** In a host's heap of 40 MB, a guest held 60 rows without a cache and 16 with one. With 48 MB it held 94 either way.

**Cause.** A guest keeps a quarter of its room however large its build is. If the host lacks that much, the host's heap fills first, and cached code lies there too.

**Test.** `faults/small/cache-takes-the-heap-of-a-large-guest`, an expected failure.
