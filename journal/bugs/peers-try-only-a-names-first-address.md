# Nodes tried only the first address of a peer's name

**Found by** a model developer, from a lead after [the same bug in the tools](tools-try-only-a-names-first-address.md).

**Showed as.** No cluster formed if the first of a member's two addresses was dead.

**Cause.** `PeerLink` resolved a name to one address.

**Fix.** Each new connection tries the addresses in their order. All but the last get 3 s to accept.

**Cost.** Behind a silent address, each new connection is 3 s late. An address that accepts and then hangs still hides those after it.

**Test.** `faults/cluster/peers-try-only-a-names-first-address`.
