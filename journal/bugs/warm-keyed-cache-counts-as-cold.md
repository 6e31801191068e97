# A warm `KeyedCache` counts as cold

**Found by** a model tester.

**Showed as.** `status` said "0 of 1 instances are warm", so the alert for cold services would fire.

**Cause.** It never reported a state.

**Fix.** It reports itself warm once it has loaded a value from the cache.

**Cost.** None. The case failed before the fix.

**Test.** `faults/client/warm-keyed-cache-counts-as-cold`.
