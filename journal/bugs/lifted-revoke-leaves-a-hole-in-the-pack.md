# A revocation during a download left a hole

**Found by** a model tester.

**Showed as.** After the lift, the client had 728 of 2,000 entries.

**Cause.** The follower moved past the entries that its inbox dropped.

**Fix.** It stops reading at a revocation, and starts over after the lift.

**Cost.** One more download.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
