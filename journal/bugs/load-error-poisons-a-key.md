# An error in `load` poisons a key

**Found by** a model tester.

**Showed as.** If a `KeyedCache`'s `load` threw an `AssertionError` for cached bytes, each `get` of that key threw, and it was never compiled.

**Cause.** `loadCached` rejected the bytes only for a `RuntimeException` or a `LinkageError`.

**Fix.** Whatever `load` throws for cached bytes, the key is compiled. If the stack or the heap ran out, the entry is not rejected, as it may be good.

**Cost.** None.

**Test.** `faults/client/load-error-poisons-a-key`.
