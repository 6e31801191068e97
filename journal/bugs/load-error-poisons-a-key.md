# An error in `load` poisons a key (open)

**Found by** a model tester.

**Shows as.** If a `KeyedCache`'s `load` throws an `AssertionError` for cached bytes, each `get` of that key throws, and it is never compiled.

**Cause.** `loadCached` rejects the bytes only for a `RuntimeException` or a `LinkageError`.

**Left to try.** No fix was attempted: it was found too late to test one.

**Test.** `faults/load-error-poisons-a-key`, which is expected to fail.
