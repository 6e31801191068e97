# A fault in a mapped file could lack a frame of `Unsafe`

**Found by** a model tester, in [the fix for mapped files](mapped-fault-comes-after-later-stores.md).

**Showed as.** The `InternalError` from a truncated file came in time, but lacked its top frames.

**Cause.** There were two. Entries for methods such as `Unsafe.getIntUnaligned` did not claim `NoMappedFile`, though buffers call them. And the agent's threads call them too, so the instance's own C1 sometimes compiled them early.

**Fix.** An entry for a method of `Unsafe` itself has that claim. The first mapping also discards the JVM's own code for `Unsafe` and `ScopedMemoryAccess`. From then on our threads' requests for those methods are dropped. The counters are shared, so the service's thread may be the one that asks, and it must ask twice in a row.

**It came back** in a run on JDK 21, and we first took it for a fault of that port. But on both JDKs the agent itself asked C1 for such a method once the mapping had discarded its shared code, as it does for any hot method that loses its code. It no longer does. A compile that was queued before the mapping can still finish after it.

**Cost.** None before a file is mapped. After that, a service has those small methods compiled 128 calls later.

**Test.** `faults/claims/mapped-fault-lacks-the-frames-of-unsafe`, which failed in about one run of ten. On four overloaded cores, its instance lacked the frame in 47 of 50 starts before the fix, and in none of 50 after it. `first-mapping-meets-shared-code` requires the claim, and we saw it fail without that.
