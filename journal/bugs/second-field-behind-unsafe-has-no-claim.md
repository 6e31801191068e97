# The second field in a chain of Unsafe reads had no claim

**Found by** a model tester, at e0f0cbc.

**Showed as.** `by card` for a payment whose class no longer extends `Card`.

**Cause.** C2 types each read by the field that it finds at the offset. `Bets.claimFieldTypes` went over the classes that had names so far, and so missed those
that it named itself. It also skipped all of the boot loader's classes, with those on `-Xbootclasspath/a`.

**Fix.** [Every class that C2 looked at](handle-result-class-has-no-claim.md) is named first. Only the JDK's own modules are left out.

**Cost.** [Measured with the other fixes to the claims](../stricter-claims.md).

**Test.** `faults/claims/second-field-behind-unsafe-has-no-claim`.
