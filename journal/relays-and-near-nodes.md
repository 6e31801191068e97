# Relays and near nodes

## The problem

800 packs of shop took 31 s at 1 Gbit/s a node, of which the links explain 29. And an instance took a node at random, so with two near nodes of five most starts crossed a region.

## Near nodes

The agent already probes the nodes, one after another, before it starts its client. The node that answers first now gets the first request, which costs nothing. Timing the connection alone would fail behind a sidecar, which accepts at once.
The second probe goes after 30 ms and the others 8 ms apart, so the fifth leaves before a node 80 ms away has answered the first.

With three of five nodes behind proxies that add 80 ms, 60 of 60 real starts read their pack from a near node, against 19 of 40 before. The median fetch of that tiny pack hardly moved, from 152 to 141 ms, since a near node must still hear from a far one.

Seeders, the small runtime and a follower whose node has failed still take any node. A region with one node sends it its whole herd.

## Relays

| Design | Result |
| --- | --- |
| A proxy for whole requests | Not built. It cannot tell which answers are alike without a key, and polls, heartbeats and `revoke` would depend on it. |
| A daemon that holds a key and whole packs | Not built. It could forge code for its host. |
| The node answers, and the relay serves segments by their digests (chosen) | The relay is a plain cache of sealed bytes. The client checks each as it always did. |

A relay downloads up to eight segments ahead, so a far node does not cost a round trip for each.

The hard part is to tell a slow relay from one whose link to the node is full of other relays' downloads. To leave it then would multiply the herd by the instances of a host. So a relay says every 25 ms that it waits for the node, and that time has an allowance of its own: 2 MB/s, and a second at a stretch.
So that a relay with a thin uplink, or one that lies, cannot use all that, an instance [times the node](bugs/thin-relay-holds-code-back.md) after 100 ms. A relay's own time may fall 100 ms behind 1 Gbit/s, and nothing is saved up.

`faults/client/relay-serves-a-pack-once` runs real instances through a relay while a node is down, and through a dead, a silent, a trickling and a forging one.

In ten runs of that case on four crowded cores, the median fetch of its 100 KB pack took 196 ms through a healthy relay. It took 219 ms with a dead one, 351 with a silent one, 347 with a trickling one and 194 with a forging one.

## A herd through relays

Forty hosts need 40 packs of 30 MB. At 1 Gbit/s a node that takes 1.92 s from five nodes, and 2.87 s if two die after half a second. So the target of 2 s is beyond the links once nodes die.

`lab herd relays` limits the nodes with `tc`. Each host has a real relay, one real client and 19 light ones, which decode nothing and never leave their relay. The first relay had four faults.

| Fault | Remedy |
| --- | --- |
| When a node died, its instances left their relays. | The relay takes each segment from the least busy near node that has it. If none has, its instances ask another node, still through it. |
| Reports reach the nodes' packs at different times, so packs differ, and a host fetched each. | The relay tells its instances which node to ask first. |
| A slow node held a start's code back for a second. | The relay counts a node's bytes, and leaves it after 125 ms and three round trips. It leaves a minority at most, as full links look the same. |
| Each instance wanted 1 Gbit/s of its relay. | In a herd, a thirty-second of that will do. |

With six hosts of ten, a pack of 3.7 MB, links of 30 Mbit/s and two deaths, the first three took the last pack from 5.8 to 5.0 s. That was one run each, on four crowded cores.

At full size, on 32 cores of which the nodes had six:

| One herd each | The links need | The last pack: real; light | Packs that the survivors sent | Real clients that left their relay |
| --- | --- | --- | --- | --- |
| Cold relays, no death | 1.92 s | 6.3 s; 9.2 s | 57 | 35 of 40 |
| Their second herd, two deaths | 2.87 s | 4.2 s; 6.9 s | 49 | 14 |
| Cold relays, differing packs, two deaths | 2.87 s | 10.1 s; 9.8 s | 156 | 31 |

A third herd of the first relays was cut off by the run's limit of a minute. **The gate of 6 s is not met.** The first two rows are probably bound by the machine, on which 40 young JVMs copy 24 GB with 26 cores, where real hosts would have hundreds.
But the last column makes the others too kind: had all 800 been real, hundreds would have left a relay that paused for 100 ms, and filled the links. An instance should go back to a relay that answers again. That is next.
In the last row, instances most likely scatter because they ask a second node after 100 ms.

## The share of near starts

`faults/lib/cluster/near.py` starts 100 real JVMs with three of five nodes 80 ms from the others and from the JVM. With all on four cores, 76 were sent a pack by a near node alone, so the gate of 95% is not shown.
A near node needs 80 ms to hear from a majority, and the client asks a second node after 100. In a second run 74 had a near node alone, none a far one alone, and 26 were answered by both. Which answer those read was not recorded.

That count was the wrong one. A start sends its first poll to the node whose pack it read, and the script now goes by that. With no change to the choice of a node, 99 of 100 starts took a near one. A far node answered 16 of them too, and lost.

## Returning to a relay

| Design | Result |
| --- | --- |
| More patience in a herd | Not built. A hung relay would hold back every popular build's code for longer. |
| Leave, and come back after a pause | Not built. Each leave starts a whole download, which fills a socket's buffers for nothing. |
| Single segments from the node, until the relay answers again (chosen) | Nodes serve those to relays already. Code keeps coming, and the links carry only what the pause lasted. |

Three more causes showed once that was in.

- The first of a herd are told of no crowd, and so left for good. They now return once, when a later answer shows the herd.
- The lab's light starts closed their connections, by which a node counts its crowd. So the real clients often saw no herd at all.
- A busy node is often beaten by the second one asked, and a host then fetched several packs where those differ. An instance now waits for the advised node for twice as long as the winner took. That was not timed by itself.

A relay also runs without C2 now. On 32 cores, with two deaths in each herd and one run each, that and the single segments gave:

| | The last pack, before | After | Packs that the survivors sent, before | After |
| --- | --- | --- | --- | --- |
| Cold relays | Not recorded | 5.6 s | Not recorded | 41 |
| Their second herd | 6.1 s | 4.4 s | 52 | 43 |

With all of these, at f6fcf61b, **every herd met the gate of 6 s**. Two nodes died in each.

| Herd | The last pack | Packs that the survivors sent | Before, in the same sitting |
| --- | --- | --- | --- |
| Cold relays, twice | 5.0 and 4.7 s | 39 and 38 | 8.4 s, 51 packs |
| Their second herd | 4.8 s | 42 | 5.4 s, 54 packs |
| Cold relays, differing packs | 5.8 s | 42 | Not run |

Of the 160 real clients, 23 left their relay before they knew of the herd, and all of those returned. The other 19 of each host are still light ones.

## An unsteady case

`relay-serves-a-pack-once` once got 160 entries for 161, from its fourth start on. After three starts have reported a variant as installed, the pack drops that method's other variants, as it should. The case took the pack for fixed.
With two seeders at once it failed in both of two runs. Each start now has a new cohort, which has no reports, and both such runs pass. It still compares the exact count.
