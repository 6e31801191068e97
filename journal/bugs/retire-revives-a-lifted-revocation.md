# A retire revived a lifted revocation

**Found by** a model tester.

**Showed as.** After a `revoke`, its lift and a `retire` beside a slow node, the build was revoked again.

**Cause.** That node had voted, and then pulled the revocation but not the lift. It took the revocation for [a late one](late-revocation-is-lost.md).

**Fix.** Only a revocation with the flag of a late one outlasts a retire. Any other that is in force stops the vote.

**Cost.** None. A revocation that really was late can still come back, as its page says.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
