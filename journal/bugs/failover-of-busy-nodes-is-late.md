# Open: the feed is late when two of five busy nodes die

**Found by** a model, in `lab herd company`.

**Showed as.** Under 32,000 followers, on nodes of four cores, an entry once took [3.3 s](../late-feeds.md) to its last follower. On nodes of one core it shows in every run:

| Followers | Publishes a second | The nodes' CPU time, of what they had | The worst feed (s) |
| --- | --- | --- | --- |
| 6,500 | 200 | 71% | 0.8 |
| 6,500 | 500 | 85% | 1.0 |
| 13,000 | 1,000 | about 90% | 2.3, 3.2; with a profiler 2.5, 3.1 |

**Cause.** The survivors have no CPU time to spare. A profile shows no hot spot: the server's loops take a quarter of the core, the feeds a fifth, and the rest is spread. Heartbeats alone take 6 to 20%. The listener's queue never overflowed.

**What was tried.** We suspected that the listener accepts too slowly, as it shares its loop. With [a thread of its own](../patches/accepting-thread.patch) the worst feed took 2.4, 2.7 and 2.9 s, so that was left out. It has not run on nodes of four cores, where it has more of a chance.

Nodes now [slow the publishers](../pacing-publishes.md) while feeds are late. That kept the 2 s in a smaller overload with one death. With that, two fifths of this case's load ran on nodes that shared two cores, beside other work. They used 75 to 90% of those, counted over all five, and the worst feed took 1.3, 1.8 and 2.9 s. In the two runs that kept the 2 s, the latest hundredth spent 0.8 to 0.9 s at the node, and 0.1 and 0.6 s failing over. So the time is the nodes', and not the followers' rules'. The whole load on four crowded cores took 20 s.

**Test.** `faults/cluster/failover-of-busy-nodes-is-late`, expected to fail. `faults/deadlines/failover-is-late-near-the-connection-limit` is its control, with the same load on more cores.
