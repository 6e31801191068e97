# Many links make another build

**Found by** a model tester. It came with the fix for [a second link](second-link-makes-another-build.md), which stays, as that bug takes only two links.

**Shows as.** Six class folders that link to each other are another build where they are listed in another order.

**Cause.** They use up the 1,000 repeated links that a walk follows, and the order decides which count.

**Fix.** Links are followed last, in the order of their paths, and each target once. See [the roots](../roots.md).

**Test.** `faults/fingerprint/many-links-make-another-build`.
