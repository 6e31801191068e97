# Classes that have changed places are one build

**Found by** a model tester.

**Showed as.** Two releases had one fingerprint if a class had changed places with its copy in a subfolder of the class path, as after a rollback. The second installed the first's entries. Outputs stayed right.

**Cause.** A folder's digest was the sum of its classes' contents, without their places.

**Fix.** In a jar, each class adds a checksum of its path. In a folder of the class path it adds the same if its bytes hold the name of that place, as those of a class that can be loaded from there do. So renaming a folder below `.` still changes nothing.

**Cost.** A checksum for each class's name, and a second read of each class in a folder. Payments, which has jars, [starts no later](../cost-of-earlier-fixes.md#88df446); a folder was not timed. If two links in a folder lead to the same classes, the one that is listed first gives them their place.

**What failed.** Other folders are as they were: see [swapped-plugin-classes-are-one-build](swapped-plugin-classes-are-one-build.md).

**Test.** `faults/fingerprint/swapped-classes-are-one-build`, `FingerprintTest`.
