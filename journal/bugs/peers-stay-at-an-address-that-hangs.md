# Nodes stay at a peer's address that hangs (open)

**Found by** a model tester.

**Shows as.** If the first of a member's addresses accepts connections and never answers, its peers never try the second, and no cluster forms.

**Cause.** `PeerLink.connect` goes on to the next address only if the connection fails, and each new try begins with the first.

**Left to try.** Begin with the next address after a call that timed out. No fix was attempted: it was found too late to test one.

**Test.** `faults/peers-stay-at-an-address-that-hangs`, which is expected to fail.
