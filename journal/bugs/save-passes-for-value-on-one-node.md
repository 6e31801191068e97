# `KeyedCache.save` passed for a value on one node

**Found by** a model tester, at e0f0cbc.

**Showed as.** With two of three nodes down, a process fetched the value that an earlier one had failed to save, and `save` returned "".

**Cause.** As in [seed-passes-with-code-on-one-node](seed-passes-with-code-on-one-node.md).

**Fix.** The same. `save` now covers fetched values too.

**Cost.** A fetch for each fetched value, at the first `save` after it.

**Test.** `faults/client/save-passes-for-value-on-one-node`.
