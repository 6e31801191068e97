# Expiry takes a twin with a suffix in its version

**Found by** a model tester.

**Showed as.** A release named `pay-1.4.2.RELEASE` lost one of its two builds.

**Cause.** A name with an unknown form of version was taken for a branch's.

**Fix.** The digest of the code tells a release. Where no seeder told it, builds share a place if they share a name with a digit.

**Cost.** None.

**Test.** `faults/cluster/expiry-takes-a-twin-with-a-suffix-in-its-version`
