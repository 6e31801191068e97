# `revoke` misses a program whose `Sharing` is closed

**Found by** a model, by reading.

**Shows as.** `revoke` exits with 0, and the program runs on with the code.

**Cause.** `close` ends the connection as an exit does, and discards nothing.

**Fix.** `close` bars cached code and wakes the runtime, whose own thread discards that code in its next `work`. A program that closes its `Sharing` early so loses its warmth.

**Test.** `faults/client/revoke-misses-a-closed-sharing`, and `GateTest`.
