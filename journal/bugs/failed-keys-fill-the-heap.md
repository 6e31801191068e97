# Failed keys fill the heap (open)

**Found by** a model tester.

**Shows as.** A `KeyedCache` keeps each key whose compile threw, so many different ones fill the heap.

**Cause.** `get` makes an item, a slot and a number before the compile, and takes none back.

**Left to try.** No fix was attempted: it was found too late to test one.

**Test.** `faults/failed-keys-fill-the-heap`, which is expected to fail.
