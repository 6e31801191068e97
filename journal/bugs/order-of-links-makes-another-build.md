# The order of links makes another build

**Found by** a model, from what [an earlier fix](second-link-makes-another-build.md) left.

**Shows as.** Hosts that list the same folder in different orders have different fingerprints, so a seeder's code does not reach them all. In one folder, on the class path, two links lead to folders that link to each other.
In another, of `--code`, the links `current` and `v1` lead to one folder of jars, and `main.jar` lies beside them.

**Cause.** `Code.followsLinkTo` follows a second link only on a class path, and only if the first led to classes. In a circle, that depends on where the walk came in.
In other trees the first link gives a jar its place, and the order of those places counts.

**Fix.** Links are followed last, in the order of their paths, and each target once. See [the roots](../roots.md).

**Test.** `faults/fingerprint/order-of-links-makes-another-build`.
