# Classes in a Tomcat context's resources did not count

**Found by** a model tester.

**Showed as.** Two builds that differed in a folder of `PostResources` had one fingerprint.

**Cause.** Only `docBase` was read.

**Fix.** The `base` of each set of resources counts, if it is mounted where classes are loaded from. An application's own file of settings [came later](tomcat-own-context-is-not-counted.md).

**Cost.** Those files are read.

**Test.** `faults/fingerprint/tomcat-resources-are-not-counted`.
