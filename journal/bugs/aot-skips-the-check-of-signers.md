# An AOT cache skips the check of signers

**Found by** a model tester.

**Showed as.** An unsigned class ran in a signed package, where plain `java` throws.

**Cause.** A cached class leaves no record of its package's signers.

**Fix.** No cache is made if a package is in both a signed jar and an unsigned one (`SignedPackages`).

**Cost.** Such a service has no AOT cache. The case failed before the fix.

**Test.** `faults/aot/aot-skips-the-check-of-signers`.
