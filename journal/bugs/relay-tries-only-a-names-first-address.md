# A relay tried only a name's first address

**Found by** a model tester, at 5a990681.

**Showed as.** With that node dead, it served nothing.

**Cause.** It resolved a name to one address.

**Fix.** It keeps a node for each host of a given name, and turns to the next address of any other name after a failed probe. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** One more lookup of each given name every 2 s.

**Test.** `faults/client/relay-tries-only-a-names-first-address`.
