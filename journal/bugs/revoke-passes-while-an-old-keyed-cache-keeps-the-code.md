# `revoke` believed a `KeyedCache` of 5a990681

**Found by** a model tester.

**Showed as.** `revoke` printed "1 of 1 instances" and exited with 0, while `get` still returned the revoked value.

**Cause.** That release's `KeyedCache` reports a drop that it has not made, and a roll did not tell the release.

**Fix.** A roll marks instances of earlier releases. Their word counts only if the build names a main class, as those of the stock JVM and the small runtime do.

**Cost.** `revoke` also exits with 1 for an embedder of 5a990681 that uses `Sharing` directly and has dropped the code, since no node can tell the two apart. An embedder that gives itself the trait "main class" is still believed.

**Test.** `faults/client/revoke-passes-while-an-old-keyed-cache-keeps-the-code`, which failed without the fix.
