# A stalled log and one outage kept a KeyedCache from hearing of a revocation

**Found by** a model tester, at 642e7c48.

**Showed as.** A program's standard error was a full pipe. The cache was away for a moment, and the build was then revoked. `get` went on giving revoked code, in 3 of 3 runs.

**Cause.** The warning that the cache is away was printed on the follower's thread, which never polled again. Only the agent had a `Log` that cannot block.

**Fix.** `Log` has moved to the client. `ClientTransport` puts it before any stream that it is given, and so does the default of `Receiver.warn`.

**Cost.** A warning starts a thread. The first that meets a stalled log holds its caller up for a second. With the default of `Receiver.warn`, each does.

**Test.** `faults/client/stalled-log-hides-a-revocation`.
