# A pooling proxy multiplied the instances

**Found by** a model tester.

**How it showed.** `revoke` and `status` counted one instance once for each of the proxy's connections.

**Cause.** Nodes counted connections.

**Fix.** They count the id with which each client begins its nonces.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/pooling-proxy-multiplies-instances`.
