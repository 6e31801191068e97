# An overflow in `get` fills the heap (open)

**Found by** a model tester.

**Shows as.** After a `StackOverflowError` within `KeyedCache.get`, nothing may be saved any more, and the publisher then fills the heap.

**Cause.** `Schedule` can be left with a publish that has no place, which `due` then copies at each round.

**Left to try.** Make the schedule's changes safe against an error at any call. No fix was attempted.

**Test.** `faults/overflow-in-get-fills-the-heap`, which is expected to fail.
