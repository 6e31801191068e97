# `close` was late with many publishes

**Found by** a model tester, at e0f0cbc.

**Showed as.** With a dead cache and 60,000 publishes it took 327 to 485 ms, and in another test up to 1.3 s.

**Cause.** The outbox was a sorted list, so releasing, moving or ending all was quadratic. The flush also excused up to 5 s of its own work, such as loading ciphers, for a cache that refuses connections.

**Fix.** `Schedule` is a heap, released in one pass. Own work is no excuse while the cache is known to be away, and nothing is encoded until it has answered a small request.
The rest are abandoned in one step: a publish that has not ended takes its state from the outbox.

**Cost.** Publishes that are released together go in the order in which they came, and no longer by their turns. An abandoned publish keeps its bytes for as long as its caller keeps it.

**What failed.** The heap alone. On four cores that also ran three builds, `close` still took 221 to 240 ms, as it ended the publishes one by one after the flush's 160.

**Test.** `faults/client/close-is-late-with-many-publishes`, `ScheduleTest`, `FlushTest` and `PublishTest`.
