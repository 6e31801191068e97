# A member that nobody could call stopped the cache

**Found by** a model tester, at 5a990681.

**Showed as.** After `members add`, both healthy nodes were cut off.

**Cause.** Only the way from the newcomer to the members had been tried.

**Fix.** The members read the newcomer's log before it gets a seat. See [a change is tried first](../a-change-is-tried-first.md).

**Cost.** A change needs every node on this release.

**Test.** `faults/cluster/member-that-nobody-can-call-stops-the-cache`.
