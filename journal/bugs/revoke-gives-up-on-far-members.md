# `revoke` gives up on far members

**Found by** a model tester.

**Showed as.** With one address, and two of three members 250 ms away, `revoke` found no majority.

**Cause.** [An earlier fix](change-of-members-makes-reads-late.md) let a command wait only 100 ms for members without a place.

**Fix.** It waits until a majority has one.

**Cost.** None. The case failed before the fix.

**Test.** `faults/client/revoke-gives-up-on-far-members`.
