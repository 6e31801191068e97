# Wrong clock expires the newest release

**Found by** a model tester.

**Showed as.** After a seeder whose clock was behind, `expire` took its build, the newest.

**Cause.** The date of the first save came from the seeder's clock.

**Fix.** [The nodes stamp each milestone](../order-of-builds.md).

**Cost.** A few small notes for each seeder.

**Test.** `faults/cluster/wrong-clock-expires-the-newest-release`
