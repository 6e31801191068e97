# Clock ahead expires the newest named release

**Found by** a model tester.

**Showed as.** After one seeder whose clock was ahead, `expire` took the newest release.

**Cause.** All dates of a build came from its seeder's clock.

**Fix.** [The nodes stamp each milestone](../order-of-builds.md).

**Cost.** A few small notes for each seeder. The build with the wrong date stays until a later date exists.

**Test.** `faults/cluster/clock-ahead-expires-the-newest-named-release`
