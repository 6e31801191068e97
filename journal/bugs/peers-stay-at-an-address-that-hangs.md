# Nodes stay at a peer's address that hangs

**Found by** a model tester.

**Shows as.** If the first of a member's addresses accepts connections and never answers, its peers never try the second, and no cluster forms.

**Cause.** `PeerLink.connect` goes on to the next address only if the connection fails, and each new try begins with the first.

**What failed.** Putting an address last once it had hung, until it answered. That passed this case, but [one outage could then cut nodes off for good](one-outage-leaves-peers-at-a-wrong-address.md), so it was taken back.

**Fix.** Peers [race the addresses](../racing-addresses.md).

**Test.** `faults/cluster/peers-stay-at-an-address-that-hangs`.
