# A fetch of a revoked build failed only at its timeout

**Found by** a model, in the record of `faults/lib/cluster`.

**Showed as.** Fetches of the build that the record revokes took 8 s and failed, or took as long as the revocation lasted. The recount stopped at the first of them.

**Cause.** Since 65df7125 nodes refuse such a fetch. The client took that for a node's trouble, and asked all nodes again until its time was up.

**Fix.** An `INVALID` refusal ends a fetch at once, even while another node hangs. A node gives it only if a confirmed majority rules out a lift, and otherwise says "not ready".

**The record.** Its rules did not know this refusal, nor that a client drops its queue when it learns of a purge, which showed as breaches of C12/C13. It now times a refusal like any answer, allows it only during a revocation, and forbids a whole fetch with code then. It excuses an unsaved publish only if the client refused it and named a purge for its first refusal, and a purge fell between that client's previous batch and the refusal. A purge that failed counts only until it is repeated or seen to have taken effect. The recount reads that build at each node twice, lifted and then revoked.

**Cost.** None. The case fails without the fix.

**Test.** `faults/client/fetch-of-a-revoked-build-waits`.
