# A growing delay kept a follower at a slow node

**Found by** a model tester, at 160ad050.

**Showed as.** The delay on the link to a follower's node grew by 0.4 s a second. A revocation took 5 s although two other links were sound, in 3 of 3 runs.

**Cause.** The follower timed only the gap between two heartbeats, and allowed 800 ms for their 500. So each could add 300 ms of lag unseen.

**Fix.** `HeartbeatLag` adds up what the gaps exceed 500 ms by. Past 300 ms, that sum comes off the time that the next heartbeat has. Nodes now send heartbeats by the clock. They used to count five beats, each of which a busy node stretches.

**Cost.** A node of an earlier release whose beats take over 105 ms loses its followers to others now and then.

**Test.** `faults/client/growing-delay-keeps-a-follower-at-a-slow-node` and `HeartbeatLagTest`.
