# An outer memory limit was missed

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Showed as.** Under version 1 of control groups, a chosen seeder made an AOT cache though a group above its container had 300 MB left. The case makes up the groups' files.

**Cause.** A container sees only its own group's folder.

**Fix.** The launcher also reads `hierarchical_memory_limit`. What other containers use of that limit cannot be seen from inside.

**It came back.** e64f6ce4 deleted that code with `--aot`, and its case too. A model found that by reading: such a pod bid to seed, and had no guard. `MemoryLimit` now reads the field. Version 2 has no such field, so there a limit above the container's group cannot be seen.

**Cost.** None.

**Test.** `faults/seeding/outer-memory-limit-is-missed`, which fails without the fix, and `MemoryLimitTest`.
