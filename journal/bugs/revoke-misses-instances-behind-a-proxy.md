# `revoke` missed instances behind a proxy

**Found by** a model tester.

**Showed as.** It printed "0 of 0" while a guest kept the code.

**Cause.** The census counted open connections, and the proxy closed one after each poll.

**Fix.** The roll knows instances by their ids. See [the design](../accounting-for-revoked-code.md).

**Cost.** `status` and `expire` still count connections.

**Test.** `faults/client/revoke-misses-instances-behind-a-proxy`.
