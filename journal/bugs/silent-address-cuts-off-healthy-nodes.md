# A silent address cuts off healthy nodes (open)

**Found by** a model tester.

**Shows as.** The first address of each member's name drops packets, and one of three nodes is down. Every few seconds one of the others refuses a fetch as `cut off`. No answer is wrong.

**Cause.** `PeerLink` keeps one connection, which the puller shares with `Gossip`. When both call, one needs a new connection, which begins at the silent address and takes 3 s. `Barriers` gives up after 0.7 s.

**Left to try.** No fix was attempted. The link could keep two connections, and begin with the address that answered last.

**Test.** `faults/cluster/silent-address-cuts-off-healthy-nodes`, which is expected to fail.
