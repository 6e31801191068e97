# A reader could pass for a seeder

**Found by** a model developer, as the cost of [an earlier fix](await-passes-after-a-build-step.md).

**Showed as.** A client with a reader's key said that it was seeding and not yet mature, and `await` did not pass for a seeded build.

**Cause.** A node counted whatever state a poll named. So a reader could also pose as a mature seeder, or push a real one out of the census with larger groups.

**Fix.** A seeder's states take the fleet key, and come first in the census. `status` shows a reader that names one as `a seeder with a reader's key`.

**Cost.** None.

**Test.** `faults/keys/reader-passes-for-a-seeder`.
