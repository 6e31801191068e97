# A `KeyedCache` counted as warm after a purge

**Found by** a model reviewer, by reading.

**Showed as.** `status` called it warm, though it had lost every value from the cache.

**Cause.** It reported only that it had taken a value.

**Fix.** It reports the drop too, at no cost.

**Test.** The last step of `faults/client/warm-keyed-cache-counts-as-cold`, which failed without the fix.
