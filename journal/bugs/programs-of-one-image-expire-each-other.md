# Two programs that one launcher starts from one image expire each other

**Found by** a model tester, at 74232d59.

**Promise:** O28 and O29. `expire` keeps each program's last release, and the service's newest. A framework's builds need only a name with a version for that (docs/retiring.md).

**Severity:** loss. A program's only build is dropped although its version is the newest, and the command exits with 0 and no warning.

**Trigger:** one image holds two Tomcat or Quarkus programs with different code, such as a server and a monthly job. The chart names both after the image, and they have one service's key. The one that was seeded first goes unused for the policy's time.

**Cause:** `Lineages` has only the stem to tell a launcher's programs apart, and takes two codes under one version for successive releases. The fix of `services-of-one-branch-expire-each-other` covers only names with no version.

**Seen:** 2 of 2, once at 9b70304c. The control, with two images, keeps both.

**Fix.** Under a framework's launcher, the codes with one name and version share a place, unless that is a snapshot's.

**Cost.** A tag such as `1.4` that is given again and again keeps all its builds while it has a place.

**Test.** `faults/cluster/programs-of-one-image-expire-each-other`, which failed before the fix.
