# Expiry takes a twin of the newest release

**Found by** a model tester.

**Showed as.** One release was seeded for two heap sizes, and `expire` dropped one of its builds.

**Cause.** Builds shared a place only by a versioned name.

**Fix.** The status tells the digest of each build's code, and builds with the same code share a place.

**Cost.** The builds of a kept release stay for JVM options that are no longer used.

**Test.** `faults/cluster/expiry-takes-a-twin-of-the-newest-release`
