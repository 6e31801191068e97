# Releases that are named by "git describe" never expire under the line for *, and "expire" gives no warning (open)

**Found by** a model tester, at 642e7c48.

**Promise:** O31 and O49. With the fleet key, a build whose name has no version that fleetwarm knows never expires, "and the command warns of it".

**Severity:** false success. Each release stays until the cache is full.

**Trigger:** The fleet key, a policy with a line for `*`, and names such as `shop-v1.4.0-12-g81be07a`. By reading, `shop-1.4.0.RELEASE`, `shop-1.4.0+7` and `shop-1.4.0-beta.1` do the same. `expire` says "no build has expired" and exits with 0.

**Cause:** `BuildName.stemOf` gives all of such a name, so each release is a service of its own, and that one's newest. `Lineages.warnOfUnknown` counts only builds whose stem is empty.

**Seen:** 3 of 3. Control, with plain versions: 0 of 3.

**Test.** `faults/cluster/unknown-form-of-version-never-expires-unwarned`, an expected failure.
