# A late stamp made expiry drop the newest release

**Found by** `ReleaseSimulationTest`, in schedule 167.

**Showed as.** A release was seeded again just after its successor. `expire` then dropped the successor.

**Cause.** A node that had missed a build's first code stamped the next seeder's as the first. The highest stamp counted, so the older release came last.

**Fix.** A status also tells the lowest stamp, and expiry keeps the newest release by either. The lowest alone would not do: a node that is behind and has a slow clock can stamp a new release too low.

**Test.** That schedule, and `ExpiryTest`.

**Cost.** One more note for each build in a status, and at times one more release is kept.
