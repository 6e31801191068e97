# A guessed suffix spoiled good names

**Found by** a model tester, at 5a990681.

**Showed as.** Through `fleetwarm.example.com`, a client saved nothing on `a.fleetwarm` and its peers.

**Cause.** It tried the names only with the guessed suffix.

**Fix.** Each name is tried with each suffix and as it is, by relays and `members` too. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** A few more lookups in an inquiry.

**Test.** `faults/client/guessed-suffix-spoils-good-names`.
