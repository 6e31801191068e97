# Tools tried only a name's first address

**Found by** a model tester, at e0f0cbc.

**Showed as.** `status` and `retire` failed for a node that instances reached.

**Cause.** A call took one address, and a tool makes one call.

**Fix.** A call goes on to the next address while it has time. A connection by name gets half of what is left, so a silent address leaves time for another.

**Cost.** One more lookup for each address that fails. An address that accepts and then hangs still takes the whole call.

**Test.** `faults/client/tools-try-only-a-names-first-address`.
