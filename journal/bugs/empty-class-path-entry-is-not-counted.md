# An empty entry of the class path did not count

**Found by** a model tester, at e0f0cbc.

**Showed as.** Two builds in the current folder had one fingerprint under `-cp :library.jar`.

**Cause.** The JVM takes an empty entry for the current folder, and the fingerprint dropped it.

**Fix.** It counts as `.`, and so does a wholly empty path unless a module is run.

**Cost.** A service with no `-cp` has its current folder walked.

**Test.** `faults/fingerprint/empty-class-path-entry-is-not-counted`, and `FingerprintTest`.
