# A balancer that was named three times saved nothing

**Found by** a model tester, in [the new rules for members](../one-owner-for-the-members.md), before their release.

**Showed as.** A client that reached the nodes only through one balancer found no majority.

**Cause.** `Ways` kept a set of places, so three links became one.

**Fix.** While some member is out of reach, an address is called as often as it was given.

**Cost.** More connections while a member is out of reach.

**Test.** `faults/client/repeated-balancer-saves-nothing`.
