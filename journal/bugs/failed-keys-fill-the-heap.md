# Failed keys fill the heap

**Found by** a model tester.

**Showed as.** A `KeyedCache` kept each key whose compile threw, so many different ones filled the heap.

**Cause.** `get` made an item, a slot and a number before the compile, and took none back.

**Fix.** A key that the cache has not named gets its slot and number only after it has compiled and loaded. An item without a slot is removed when its compile throws, and threads that waited for it start over.

**Cost.** A miss takes the lock once more. A failed key still keeps its item if the cache has named it, if it was asked for while the boot pack was awaited, or if its hash is that of an entry that the budget left out.

**Test.** `faults/client/failed-keys-fill-the-heap`.
