# An .ear, a .zip and an agent's boot jar did not count

**Found by** a model tester, at e0f0cbc.

**Showed as.** Builds that differed only there had one fingerprint.

**Cause.** Only `.jar` and `.war` were opened, and only `Class-Path` was followed.

**Fix.** Seven more suffixes count, as do `Boot-Class-Path` and an agent's `.classdata`. Code in a file of any other name does not travel unless `--code` names that file.

**Cost.** None.

**What failed.** Opening every file to see whether it is an archive was not tried: it would open the service's databases and their lock files.

**Test.** `faults/fingerprint/code-in-other-archives-is-not-counted`, and `FingerprintTest`.
