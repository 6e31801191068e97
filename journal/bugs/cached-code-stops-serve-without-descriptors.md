# Cached code ended a server that had no descriptor left

**Found by** a model tester, during the fixes.

**Showed as.** With idle clients on all its descriptors, `serve` ended when the first entries arrived. Without a cache it went on.

**Cause.** The server accepted until the system refused. The first install reads the CPU clock, which loads a native library of the host's.

**Fix.** `ConnectionLimit` leaves 48 descriptors free, for libraries, plugins and the cache.

**Cost.** Under a low `ulimit -n`, more clients wait in the kernel's queue.

**Test.** `faults/small/cached-code-stops-serve-without-descriptors`.
