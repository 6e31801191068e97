# `await` and `reseed` overlooked builds that have or take no code

**Found by** a model, by reading, while it built [one state of seeding](../one-state-of-seeding.md).

**Showed as.** `await --auto-seed` passed beside a running build of the name that was retired, or whose pods were too small to seed. It never passed once a cohort had ended unseeded. `reseed` passed for a full build.

**Cause.** A retire drops a build's name, and an instance without room did not tell it. Each stored round counted for good. `reseed` saves a note, for which a full build still has room.

**Fix.** `await` also knows a build by its runs and its former releases, and such an instance tells its name. A cohort counts only while it may be running. `reseed` asks the nodes whether they would save code.

**Test.** `AwaitAutoSeedTest`.

**Cost.** One more request of `reseed` for each build.
