# After two of five nodes were paused for 10 s, their followers' new connections keep all nodes overloaded (open)

**Found by** a model tester, at 160ad050.

**Promise:** B7, C5. **Severity:** late, long after the fault.

**Trigger:** 7,500 idle followers use 74% of five nodes of 0.2 core. Two pause for 10 s. Forty seconds later fetches still take 4 s.

**Cause:** a poll that is silent for 800 ms (`Following.ask`) starts a `Race`, which dials another node every 200 ms. `SocketNodes.keepOnly` then resets all losers, the kept connection too. A race that is won counts as success, so `Backoff` never grows. Connections rise from 165 to 7,000 a second, and fill each accept queue (4,096). The two `server` threads, which also answer peers, take 66% of the CPU time. So polls stay silent, and `Channels.beat` withholds all heartbeats after a round of over 300 ms.

**Seen:** 2 of 2 at 0.2 core; recovered 7 of 7 at 0.24 or more. `light/` only makes the library's threads virtual, and omits the idle publisher.

**Test.** `faults/deadlines/followers-storm-outlasts-a-pause`, an expected failure.
