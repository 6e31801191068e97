# `revoke` misses a program whose `Sharing` is closed (open)

**Found by** a model, by reading.

**Shows as.** `revoke` exits with 0, and the program runs on with the code.

**Cause.** `close` ends the connection as an exit does, and discards nothing.

**Fix.** None was built. Any thread may call `close`, but only the runtime's own may discard code. To count each closed client as running would fail `revoke` after every orderly exit.

**Test.** `faults/client/revoke-misses-a-closed-sharing`, which is expected to fail.
