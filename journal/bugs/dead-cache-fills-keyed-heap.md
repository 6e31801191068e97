# A dead cache filled the heap of a `KeyedCache`

**Found by** a model tester.

**Showed as.** With the cache down, a program that compiled 8,000 keys of 16 KiB died of an `OutOfMemoryError` in 96 MB.

**Cause.** The outbox charged nothing for a publish that is not yet encoded, though only that kept a value's bytes.

**Fix.** Such a publish says how much heap it holds, which counts towards the outbox's eighth of the heap.

**Cost.** Values that are compiled past that bound are not published, and `save` says so.

**Test.** `faults/client/dead-cache-fills-keyed-heap`.
