# A learned name displaced a working address

**Found by** a model tester, at 5a990681.

**Showed as.** A client swapped `c.us` for `c.eu`, which did not exist.

**Cause.** All members were called by name once a majority answered so.

**Fix.** The place is chosen for each member by itself. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** None measured.

**Test.** `faults/client/learned-name-displaces-a-working-address`.
