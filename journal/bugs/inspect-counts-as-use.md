# After an `inspect`, `retire --keep-last` kept the wrong build

**Found by** a model reviewer, and shown by a model tester.

**Showed as.** An operator inspected an old build. `--keep-last` then kept that, and dropped a newer one.

**Cause.** `inspect` fetches routines and packs as an instance does, and nodes count both as a use.

**Fix.** It marks its cohort as an `Onlooker`'s. Nodes serve that as the plain cohort, and count it neither as a use nor in the census.

**Cost.** None. A node of an earlier release takes the mark for another cohort, and still counts the use.

**Test.** `faults/cluster/inspect-counts-as-use`.
