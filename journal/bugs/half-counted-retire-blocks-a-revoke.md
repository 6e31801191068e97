# A half-counted retire blocked `revoke`

**Found by** a model tester.

**Showed as.** One node alone had counted a retire's votes, and was cut off from its peers. The others served the code, but `revoke` found no build of that name, and by fingerprint no majority acknowledged it.

**Cause.** The tool took the highest epoch that any node had, and sent the revocation there.

**Fix.** To revoke, it takes the epoch that a majority has. A late revocation now takes the build's names along into the next epoch, so it can be lifted by name.

**Cost.** None.

**Test.** `faults/cluster/half-counted-retire-blocks-a-revoke`, which failed without the fix.
