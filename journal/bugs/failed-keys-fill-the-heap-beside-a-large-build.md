# Failed keys fill the heap beside a large build (open)

**Found by** a model tester.

**Shows as.** Once a build exceeds a `KeyedCache`'s budget, some of the keys that do not compile are kept for good, and can fill the heap.

**Cause.** `mayBeCached` is true for any key whose 20-bit hash is that of an entry which was left out. The key is then wanted, so its item stays.

**Left to try.** Forget a wanted key once its fetch has found nothing. No fix was attempted.

**Test.** `faults/client/failed-keys-fill-the-heap-beside-a-large-build`, which is expected to fail.
