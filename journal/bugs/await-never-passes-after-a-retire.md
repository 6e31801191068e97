# `await --auto-seed` never passed after a retire under a finished seeder

**Found by** a model, by reading, while it built [one state of seeding](../one-state-of-seeding.md).

**Showed as.** A build was retired while its finished seeder ran. That seeder saved all its code again, but `await` said for good that the build had had no seeder. The nodes chose none either, since there was code.

**Cause.** A retire drops the round with the code, and a seeder that had said its last word said no more.

**Fix.** A seeder that starts over takes its place again, and finishes anew. A node does not believe a last word for a build that is empty since a retire, as that seeder has yet to learn of it.

**Test.** `seeding/await-never-passes-after-a-retire`. The node's part has none.

**Cost.** None that we know of.
