# Nodes stayed at a peer's address that hung

**Found by** a model tester.

**Showed as.** If the first of a member's addresses accepted connections and never answered, its peers never tried the second, and no cluster formed.

**Cause.** `PeerLink.connect` went on to the next address only if the connection failed, and each new try began with the first.

**Fix.** If a call is given up on an open connection, and the peer has sent nothing for 3 s, new connections begin with the next address. The one that hung comes last until it answers.

**Cost.** Each address that hangs takes a call's 10 s. Nothing changes for a name with one address.

**Test.** `faults/peers-stay-at-an-address-that-hangs`.
