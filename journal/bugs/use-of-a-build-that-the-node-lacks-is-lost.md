# A use was lost at a node that lacked the build, or with a snapshot of 0.6

**Found by** a model's audit, by reading.

**Showed as.** An instance that reached only a node which had missed its build's seeding left no use. Nor did one whose node of cd585b2e went back to a snapshot.

**Cause.** A node kept no use of an empty build, since anybody can ask for any fingerprint. A disk of cd585b2e does not tell how its node stopped, and was taken for stopped cleanly.

**Fix.** A node keeps the last 1,024 such uses on its disk, and counts each once it has the build. The first start on a disk of cd585b2e or earlier leaves a [gap](../lost-uses.md).

**Test.** `UsesTest`.

**Cost.** One small write in 10 s while a build with no entries is followed. An upgrade from 0.6 starts expiry's time anew, once.
