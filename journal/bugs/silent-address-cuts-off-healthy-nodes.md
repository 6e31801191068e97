# A silent address cuts off healthy nodes

**Found by** a model tester.

**Shows as.** The first address of each member's name drops packets, and one of three nodes is down. Every few seconds one of the others refuses a fetch as `cut off`. No answer is wrong.

**Cause.** `PeerLink` keeps one connection, which the puller shares with `Gossip`. When both call, one needs a new connection, which begins at the silent address and takes 3 s. `Barriers` gives up after 0.7 s.

**Fix.** Peers [race the addresses](../racing-addresses.md), and gossip has a connection of its own.

**Test.** `faults/cluster/silent-address-cuts-off-healthy-nodes`.
