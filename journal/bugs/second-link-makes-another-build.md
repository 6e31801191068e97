# A second link to a package makes another build (open)

**Found by** a model tester.

**Shows as.** A folder of the class path has two links, `shop` and `latest`, to one package's folder. Hosts that list them in different orders have different fingerprints, so a seeder's code does not reach them all.

**Cause.** `Code.ofChild` follows only the first link to a folder that it meets (`linked`). Now that `ofPlace` counts a class's place, it matters which link that was.

**Left to try.** Counting a class's place through each link. No fix was attempted.

**Test.** `faults/second-link-makes-another-build`, an expected failure.
