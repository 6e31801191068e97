# All jlinked services had one fingerprint

**Found by** a model tester, at e0f0cbc.

**Showed as.** A second build installed 76 entries of the first.

**Cause.** Nothing covered `lib/modules`.

**Fix.** If the JVM runs a module from its image that is not named `java.*` or `jdk.*`, the classes of all such modules count. Otherwise none of them travels.

**Cost.** Such an instance reads those classes once. Not measured.

**Test.** `faults/fingerprint/jlinked-service-is-not-in-the-fingerprint`.
