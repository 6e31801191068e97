# A lift brought no code back

**Found by** a model tester.

**Showed as.** A small runtime took 0 of its 41 routines again.

**Cause.** It asked for them while they were revoked, and its feed went on from where it was.

**Fix.** After a lift the follower reads the whole pack again.

**Cost.** One download for each instance, as on the stock JVM.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
