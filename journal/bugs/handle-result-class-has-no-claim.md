# The class that a handle's target returns had no claim

**Found by** a model tester, at e0f0cbc.

**Showed as.** A wrong `instanceof` and then SIGSEGV, in an instance whose plugin gave that class other supertypes.

**Cause.** C2 types a call through a constant handle by the target's own descriptor, and folds casts with no dependency. We claimed only the classes that parsed
instructions name. A target's arguments had the same gap.

**Fix.** `Bets.claimClasses` claims the shape of every class outside the JDK that C2 looked at, arrays' elements too, and what each such method's descriptor
means to its loader. A class without a name refuses the entry.

**Cost.** An entry also waits for classes that stood only in a profile. [Measured with the other fixes to the claims](../stricter-claims.md).

**What failed.** Doing so for hidden classes and the agent's own, which no descriptor can name. C2 meets them in the JDK's profiles and hierarchy, so code
that never used them was refused.

**Test.** `faults/claims/handle-result-class-has-no-claim`. Its seeder publishes the plugin, so only the claim keeps the code out.
