# `revoke` took a closed connection for an instance's end

**Found by** a model, by reading.

**Showed as.** `revoke` exited with 0 while an instance kept the code. A proxy had closed its connection, or it had given up on a silent node and was then frozen. Conversely, nothing could make `revoke` pass for an hour after a host had died.

**Cause.** A node could not tell why a connection had ended, and the operator had no way to tell it.

**Fix.** An instance counts [until it is seen to end](../accounting-for-revoked-code.md#seeing-an-instance-end), also behind a proxy that shares connections. One whose heap was full comes back under its old id. A closed `KeyedCache` gives no more values from the cache. `--ended` writes off the silent instances at an address.

**Cost.** Behind a proxy an exit takes up to 120 ms more. `revoke` exits with 1 for an hour, or until `--ended`, for an instance that was killed behind a proxy, or that ended while it was out of touch or out of heap. Each request is about 35 bytes longer.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
