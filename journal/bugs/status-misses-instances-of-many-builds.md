# `status` missed the instances of many builds

**Found by** a model tester, at ad5bf258.

**Showed as.** It counted 1,024 of 1,300 instances, without a warning.

**Cause and fix.** See [memory with many followed builds](../many-followed-builds.md#the-census).

**Test.** `faults/cluster/status-misses-instances-of-many-builds`.
