# Releases with different code under one name such as shop-1.5.0-SNAPSHOT never expire, and "expire" exits with 0 (open)

**Found by** a model tester, at 642e7c48.

**Promise:** O31 and O28. `expire` follows its policy, and only builds with the same code and name are one release.

**Severity:** false success. Each rebuild stays, until the service's quota is full and its new releases start cold.

**Trigger:** One name that ends in a version is given to one code after another: `shop-1.5.0-SNAPSHOT`, or by reading an image's floating tag such as `shop:1`, which the chart makes the name. While the latest of them has a place, `expire` and `retire --keep-last` take none of the earlier ones, and warn of nothing.

**Cause:** `Lineages.areOneRelease` calls builds twins if they share a name with `BuildName.hasVersion`, even where both codes are known and differ. All twins share one place. `retire NAME` and `pin` take the same builds for different releases.

**Seen:** 3 of 3. Control, the same three codes under a name with no version: 0 of 3.

**Test.** `faults/cluster/rebuilt-snapshot-never-expires`, an expected failure.
