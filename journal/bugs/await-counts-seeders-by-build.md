# `await` counts running seeders by build, not by name (no bug)

**Found by** a model reviewer, by reading.

**Shows as.** Two names can have one fingerprint. A running seeder of either then decides whether the other's 100% counts.

**Why it is no bug.** [The docs](../../docs/deploys.md#when-a-build-is-seeded) give that rule for the build, and instances get its code under any name. The count only ever holds back a share that the name has itself.
It ceases to only if a seeder of that very code is mature, or none runs.

**Test.** `faults/seeding/await-passes-after-a-build-step` has the rule. No case has two names.
