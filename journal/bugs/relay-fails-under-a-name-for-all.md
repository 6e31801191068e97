# A relay failed under a name for all

**Found by** a model tester, at 5a990681.

**Showed as.** Half of the instances left a healthy relay.

**Cause.** They told it only the shared name, and it ruled members out for that name.

**Fix.** Both spell a host of such a name by its address. If the named node lacks its own segment, as behind a load balancer, the relay asks every member. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** None measured.

**Test.** `faults/client/relay-fails-under-a-name-for-all`.
