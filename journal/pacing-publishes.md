# Pacing publishes

## The problem

Nodes saved whatever their disks took, which is several times what a thread writes of a feed. So [a burst](bugs/burst-of-publishes-delays-the-feed.md) made saved entries 6 to 25 s late. The 2 s begin at the save, and seeders have outboxes, so it is the save that should wait.

## Options

| Design | Verdict |
| --- | --- |
| A node refuses while its own feeds are late | The two other nodes still make a majority. With the peers' word ignored, `PacingTest` fails. |
| Clients pause when any node asks | Not built. Earlier releases would not, and each round of 22 parcels is 22 MB. |
| Acknowledge once the feed is written | Not built. Every node would compress every build, followed or not. It comes free once seeders seal segments. |
| A window of bytes for each build | Not built. Peers would have to tell each other of every followed build, and 50 windows add up. |
| One rate for a node, which falls while any node's feeds are late (chosen) | It needs one empty message, and no estimate of any machine's speed. |

A poll that has waited 0.3 s for a majority, a pull or its feed makes its node *late*. The rate then falls by 15% in each 0.1 s, down to 2 MiB/s. Otherwise it grows by 3% while publishes wait. A lone publisher waits only while a node is late, since an exit gives a slow cache just 160 ms.

## Measurements

22 seeders send 149 MB of one build, as in `faults/cluster/burst-of-publishes-delays-the-feed`. Three nodes and all clients shared three cores of a busy machine. Each figure is one run.

| Version | The latest entry (s) | The burst took (s) | A small save meanwhile (s) |
| --- | --- | --- | --- |
| No pacing | 12.2 | 28 | |
| From 8 MiB/s; each node counts what it admits | 3.9, 4.8 | 23, 25 | Up to 1.5 |
| Pulls count too, and a few small publishes pass | 3.9; 1.7 in a shortened run | 25 | Up to 0.23 |
| From 4 MiB/s (kept) | 1.0, 1.1, 0.9 | 37, 27, 36 | |

In `lab herd company --nodes 3 --kill 1 --builds 60 --followers 1500 --seeders 50 --rate 60 --seconds 15 --herd 100 --whole 2 --packs 1 --routines 1000`, the nodes and their load shared those three cores. One run each:

| | No pacing | Paced |
| --- | --- | --- |
| From saved to the last follower: p50, p99, worst (s) | 1.7, 6.1, 7.5 | 0.01, 0.7, 1.4 |
| The slowest fetch; the herd's slowest first answer (s) | 1.7; 4.5 | 0.8; 0.7 |
| The slowest save of another build (s) | 2.5 | 0.8 |
| The seeding took (s) | 18 | **41** |
| The nodes' CPU time meanwhile (s) | 32 | **65** |

Pacing cannot help nodes that their followers alone overload, or that get no core, so the promise keeps its limit of 85%. The case with 13,000 followers was not run.

## Wrong guesses

- Growth by 5% in each 0.1 s, and 0.4 s for late, overshot in the simulation: 2.06 s.
- Each node admitted its own share, in its own order, and then pulled the others'. So three rates added up. The bucket is now drained by all growth of the store.
- The lateness that was left came in the first seconds, on cold JVMs. The follower then asked all three nodes, and each wrote the same 15 MB. Only a lower first rate helped.

## What it costs

Several publishers at once start at 4 MiB/s, and the rate takes 2.3 s to double. A burst of one build takes up to a third longer, and an overload of 50 builds took over twice as long. Some of its CPU time went into packs that were built in the seeders' pauses, which no longer happens. Instances that exit together with megabytes unsent may give up sooner. One node that is late for another reason, such as links of over 0.3 s or a follower that is far behind, holds the cluster at 2 MiB/s for 10 s. It then stops telling its peers, until it has not been in that state for a minute; [the review](reviews/stored-packs-and-pacing.md) says why. A node of cd585b2e neither tells nor slows.
