# A second link to a package made another build

**Found by** a model tester.

**Showed as.** A folder of the class path has two links, `shop` and `latest`, to one package's folder. Hosts that list them in different orders have different fingerprints, so a seeder's code does not reach them all.

**Cause.** Only the first link to a folder was followed. Once [a class's place counted](swapped-classes-are-one-build.md), it mattered which link was listed first.

**Fix.** Below a class path's folder, each link to a folder with classes is followed. A folder without any is still walked through one link alone.

**Cost.** Such classes are read once for each link. Not measured. Beyond 1,000 such links, or where links form a circle, the order can still matter. Other trees still follow only the first link.

**Test.** `faults/fingerprint/second-link-makes-another-build`.
