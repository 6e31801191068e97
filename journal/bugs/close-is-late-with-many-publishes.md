# `close` was late with many publishes

**Found by** a model tester, at e0f0cbc.

**Showed as.** With a dead cache and 60,000 publishes it took 327 to 485 ms, and in another test up to 1.3 s.

**Cause.** The outbox was a sorted list, so releasing, moving or ending all was quadratic. The flush also excused up to 5 s of its own work, such as loading ciphers, for a cache that refuses connections.

**Fix.** `Schedule` is a heap, released and cleared in one pass. Own work is no excuse while the cache is known to be away.

**Cost.** Publishes that are released together go in the order in which they came, and no longer by their turns.

**Test.** `faults/close-is-late-with-many-publishes`, `ScheduleTest` and `FlushTest`.

**What stays.** The case leaves out waits for a core that the process's own threads cannot have caused. On four cores that also ran three builds it still measured 221 to 240 ms, so CI only reports it.
The flush may use its 160 ms on a publisher that gets no core, and the publishes are abandoned one by one after that. Which of the two costs more was not measured.
