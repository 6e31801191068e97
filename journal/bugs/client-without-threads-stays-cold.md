# A client that got no thread at its start stayed without the cache

**Found by** a model developer, as the cost of [an earlier fix](get-throws-at-the-thread-limit.md).

**Showed as.** After the shortage had passed, a `KeyedCache` received and saved nothing.

**Cause.** The client closed itself.

**Fix.** It stays open, and tries again on the thread that publishes, saves or reports its state, once a second at most.

**Cost.** The JVM logs each try that fails. A client that nobody calls has no thread to try on.

**Test.** `faults/client/client-without-threads-stays-cold`.
