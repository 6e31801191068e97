# Rebuilds under one version never expired

**Found by** a model tester, at 642e7c48.

**Showed as.** Three codes named `shop-1.5.0-SNAPSHOT` all stayed, with no warning.

**Cause.** Expiry had a rule of its own, by which one version made one release whatever the code.

**Fix.** It goes by `Release`. The name counts alone only where a code is not known.

**Test.** `faults/cluster/rebuilt-snapshot-never-expires`, which failed before the fix.

**Cost.** Two codes that are deployed side by side under one name now take two places of `keep-last`.
