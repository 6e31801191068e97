# Two changed bits and a replacement lost most entries

**Found by** a model tester, at 5a990681.

**Showed as.** Two nodes each had one wrong bit, and all three said that they were ready. After the third was replaced, 200 of 220 entries were gone.

**Cause.** Nodes did not look for damage while they ran, and one bad block costs a node its whole store.

**Fix.** Only the first half is fixed: nodes [find the damage](damage-waits-for-a-reader.md), so they no longer say that the third may be replaced. With two damaged at once the cache still stops until `--accept-loss`, and then has all that the third node holds.

The second half is open, and nothing has been built for it. A node could keep the readable part of its store, but it would be unconfirmed, as would the other, so they would still lack a majority. It needs to fetch just the lost keys from a peer, or parity for each table.

**Cost.** That of the other case.

**Test.** `faults/disk/damage-in-place-is-found-late`, which is open. Its script took nodes that never became ready for a fault of its own, and now counts that as wrong.
