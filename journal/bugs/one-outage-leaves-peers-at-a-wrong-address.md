# One outage left peers at a wrong address

**Found by** a model tester, in the fix for [an address that hangs](peers-stay-at-an-address-that-hangs.md).

**Showed as.** Members' names had a second address that accepts and closes. After an outage of 15 s, all nodes stayed cut off.

**Cause.** The outage marked the good address as hung, and a close moved no call on from the other.

**Fix.** That fix was taken back, as its bug shows at once and needs a first address that is broken.

**Cost.** That bug is open again.

**Test.** `faults/cluster/one-outage-leaves-peers-at-a-wrong-address`, whose verdict rests on the clock.
