# A name for all stayed at a slow node

**Found by** a model tester, at 5a990681.

**Showed as.** A pack of 3 MB took 15 s.

**Cause.** Races and moves choose among links, and a name was one link.

**Fix.** Each host has its own link. An agent's first probe also asks the next host after 30 ms. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** The name is looked up once more at the start.

**Test.** `faults/client/name-for-all-stays-at-a-slow-node`.
