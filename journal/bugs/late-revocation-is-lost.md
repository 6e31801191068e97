# A revocation during a half-counted retire was lost

**Found by** a model tester.

**Showed as.** One node alone had counted a retire's votes, and the other two saved a revocation. They were replaced one after the other, and then no node had it.

**Cause.** The revocation was an entry of the old epoch until its node began the next. A node that was in the next epoch passed over it, and yet counted that pull as whole.

**Fix.** A late revocation is stored with a flag, whose name any node can work out. A node that passes over that name in a peer's log revokes the build in its own epoch, before the pull ends. All nodes now begin that epoch with the number 1, so a late copy undoes no lift.

**Cost.** One more entry. If the retire fails, the revocation is lifted and the build is then retired, a node that reads the log of a peer which is still in the old epoch revokes the build again. It must then be lifted once more.

**Test.** `faults/cluster/late-revocation-is-lost`, which failed without the fix.
