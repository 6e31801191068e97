# An outer memory limit was missed

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Showed as.** Under version 1 of control groups, a chosen seeder made an AOT cache though a group above its container had 300 MB left. The case makes up the groups' files.

**Cause.** A container sees only its own group's folder.

**Fix.** The launcher also reads `hierarchical_memory_limit`. What other containers use of that limit cannot be seen from inside.

**Cost.** None.

**Test.** `faults/aot/outer-memory-limit-is-missed`, which failed before the fix.
