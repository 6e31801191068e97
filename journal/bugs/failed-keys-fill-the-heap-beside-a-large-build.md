# Failed keys fill the heap beside a large build

**Found by** a model tester.

**Shows as.** Once a build exceeds a `KeyedCache`'s budget, some of the keys that do not compile are kept for good, and can fill the heap.

**Cause.** `mayBeCached` is true for any key whose 20-bit hash is that of an entry which was left out. The key is then wanted, so its item stays.

**Fix.** A key is wanted only once the cache has named it or it has compiled. The early want gained little: `get` never waited for the fetch that it started. Keys that fail while the pack is awaited are now forgotten too.

**Test.** `faults/client/failed-keys-fill-the-heap-beside-a-large-build`.
