# revoke-passes-while-an-old-keyed-cache-keeps-the-code (open)

**Found by** a model.

**Shows as.** revoke counts a KeyedCache of release 5a990681 as having dropped its code and exits with 0, while get still returns that code.

Class: W (a false success)

Takes: plain use, with an embedder of release 5a990681

Promise: O26: `revoke` exits with 1 if some instances keep the code.

Shows: `revoke` prints "1 of 1 instances" and exits with 0, while `get` still returns the revoked value.

Cause: that release's `KeyedCache` reports a drop that it has not made, and a `Roll` does not tell which release has reported.

**Fix.** None yet.

**Test.** `faults/client/revoke-passes-while-an-old-keyed-cache-keeps-the-code`, which is expected to fail.
