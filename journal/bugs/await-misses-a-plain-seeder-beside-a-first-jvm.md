# `await` missed a plain seeder beside a first JVM

**Found by** a model reviewer, on [an earlier fix](plain-probes-leave-zombies.md).

**Showed as.** Where a container's first process was a JVM, such as a CI agent, `await` timed out and did not say why the seeder could not seed.

**Cause.** To leave no zombies there, the launcher took each JVM that had `--seed` from the variable for a probe.

**Fix.** It asks `CannotSeed` whether this is the program that `--program` names, and waits for that answer, which needs no node. Without `--program`, a probe is a process that does not descend from the container's first.

**Cost.** A plain probe in such a seeder's container waits for one small JVM. A seeder that cannot seed leaves one zombie there.

**Test.** `faults/seeding/await-misses-a-plain-seeder-beside-a-first-jvm`, which failed before the fix.
