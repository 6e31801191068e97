# A slow node stopped all reads after another was restarted

**Found by:** a model tester, at e0f0cbc.

**Showed as:** With one of three nodes sending 20 kB/s to its peers and another restarted, every fetch failed. With the slow node dead, all were
answered.

**Cause:** A read waited for a confirmed majority as long as one was in touch, and a peer that trickles is in touch. `CatchUp` waited for such a peer
without a bound too.

**Fix:** `Barriers` waits for a confirmed peer only while that has ended a round within 0.7 s and two round trips. `CatchUp` gives a slow peer 2 s
more, and then serves unconfirmed.

**Cost:** While a node is unconfirmed, a read can be marked partial where a longer wait would have made it complete.

**Test:** `faults/cluster/slow-node-stops-reads-after-a-restart`.
