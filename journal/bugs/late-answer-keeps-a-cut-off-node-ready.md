# After a link has come back for a moment, a node that is cut off again says "ready" for many seconds, and its reads hang (open)

**Found by** a model tester, at 160ad050.

C6 and C12. Late: `/ready` says 200 for 9 s in place of 2.5 while no fetch is answered, and a read is refused after 8.2 s in place of 0.7.

**Trigger.** A link flaps. A node is cut off for 4 s, its links come back for a moment, and it is cut off again. From one peer, only the answer to a request from before the outage gets through. A record with lost packets met this by chance (5.5 s).

**Cause.** `PeerCall.Try.onProgress` takes the whole outage as `peer.roundTripMs`, from one sample. `PeerCall.lateMs` doubles it, so the silent peer counts as in touch, and `Barriers.isOverdue` keeps reads and the `Pulse` waiting. It also puts off the next try.

**Seen** in 9 of 9, control 0 of 9.

**Test.** `faults/deadlines/late-answer-keeps-a-cut-off-node-ready`, an expected failure.
