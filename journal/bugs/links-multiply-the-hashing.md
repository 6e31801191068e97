# Links multiply the time to hash

**Found by** a model tester. It came with the fix for [a second link](second-link-makes-another-build.md), which stays, as that bug takes only two links.

**Shows as.** With 300 links to a folder of 3,000 classes, a batch seeder exits before it has a fingerprint, and seeds nothing.

**Cause.** Each link reads the folder's classes again.

**Fix.** Links are followed last, in the order of their paths, and each target once. See [the roots](../roots.md).

**Test.** `faults/fingerprint/links-multiply-the-hashing`.
