# A burst of a `KeyedCache` was not saved

**Found by** a model reviewer. It came with the fix for [a dead cache](dead-cache-fills-keyed-heap.md).

**Showed as.** Of 1,000 values of 32 KiB, compiled without a pause in a heap of 96 MB, a healthy cache got half or fewer, and `save` failed. e0f0cbc saved all.

**Cause.** The outbox refused whatever passed its eighth of the heap. A compiler can be faster than any cache, and `get` may not wait.

**Fix.** Unless the cache is known to be away, such a publish waits behind a soft reference, which the collector clears before any allocation fails. Only then is it refused.
So is one that has been encoded and then stalls, as those would add up.

**Cost.** A burst can use all free heap until it is sent, and so bring on collections.

**Test.** `faults/client/keyed-burst-is-not-saved`, which also sends 250 MiB through that heap.
