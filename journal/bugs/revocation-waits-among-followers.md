# A revocation waited among the followers of an overloaded node

**Found by** a model, in `faults/cluster/thrice-the-calm-load-stops-the-cache`.

**Showed as.** `revoke --expect 1` saved the revocation, and failed since its instance did not confirm within 10 s.

**Cause.** An overloaded node leaves most polls waiting at its door, and treated a revoked build's like any other.

**Fix.** While a tool counts a build's confirmations, the door moves that build's polls to the urgent line, also those that wait already.

**Cost.** Meanwhile the door looks through its line four times a second.

**Test.** `DoorTest.waitingPoll_itsBuildIsBeingRevoked...`.
