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
The price is that a relay with a thin uplink, or one that lies, can cost more than 200 ms. A relay's own time may fall 100 ms behind 1 Gbit/s, and nothing is saved up.

`faults/client/relay-serves-a-pack-once` runs real instances through a relay while a node is down, and through a dead, a silent, a trickling and a forging one. No herd has been timed through relays, nor has a large pack.

In ten runs of that case on four crowded cores, the median fetch of its 100 KB pack took 196 ms through a healthy relay. It took 219 ms with a dead one, 351 with a silent one, 347 with a trickling one and 194 with a forging one.
