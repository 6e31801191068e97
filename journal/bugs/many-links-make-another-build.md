# Many links make another build (open)

**Found by** a model tester. It came with the fix for [a second link](second-link-makes-another-build.md), which stays, as that bug takes only two links.

**Shows as.** Six class folders that link to each other are another build where they are listed in another order.

**Cause.** They use up the 1,000 repeated links that a walk follows, and the order decides which count.

**Left to try.** Walk a folder's links in the order of their names. No fix was attempted.

**Test.** `faults/fingerprint/many-links-make-another-build`, which is expected to fail.
