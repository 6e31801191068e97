# Links multiply the time to hash (open)

**Found by** a model tester. It came with the fix for [a second link](second-link-makes-another-build.md), which stays, as that bug takes only two links.

**Shows as.** With 300 links to a folder of 3,000 classes, a batch seeder exits before it has a fingerprint, and seeds nothing.

**Cause.** Each link reads the folder's classes again.

**Left to try.** Keep each class's checksum and name by its inode. No fix was attempted.

**Test.** `faults/fingerprint/links-multiply-the-hashing`, which is expected to fail.
