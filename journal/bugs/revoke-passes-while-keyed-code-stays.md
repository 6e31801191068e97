# `KeyedCache` kept revoked values

**Found by** a model tester.

**Showed as.** `revoke` passed, and `get` still returned the revoked code.

**Cause.** A discard cleared the bytes, and not the value that was made of them.

**Fix.** The cache forgets each value that came from the nodes before it reports the drop, also one that was being loaded. The next `get` compiles it.

**Cost.** It cannot reach a value that the caller has kept, so a program must call `get` for each use.

**Test.** `faults/client/revoke-passes-while-keyed-code-stays`.
