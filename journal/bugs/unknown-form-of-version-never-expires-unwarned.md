# Builds with an unknown form of version were kept without a warning

**Found by** a model tester, at 642e7c48.

**Showed as.** Releases named as `shop-v1.4.0-12-g81be07a` never expired, and `expire` said nothing.

**Cause.** Such a name is its own stem, so each release was a service of its own.

**Fix.** `expire` and `retire --keep-last` warn of a name that has no known version, but a number after a separator. Cutting more forms was not chosen: `api-1.4.0-eu` and `api-1.4.0-us` may be two services, and a wrong cut loses a build.

**Test.** `faults/cluster/unknown-form-of-version-never-expires-unwarned`, which failed before the fix.

**Cost.** A name such as `pay-3ds` gets the warning too.
