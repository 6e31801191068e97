# `KeyedCache` threw when no thread could be started

**Found by** a model tester, at e0f0cbc.

**Showed as.** `get` and the constructor threw an `OutOfMemoryError` at their caller.

**Cause.** Both start a thread of the client on the caller's.

**Fix.** A request for variants waits for the next one to start the thread. A client that gets no threads at its start says so once, and [tries again later](client-without-threads-stays-cold.md).

**Cost.** None.

**Test.** `faults/client/get-throws-at-the-thread-limit`.
