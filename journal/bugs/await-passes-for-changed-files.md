# `await` passed for a seeder whose files had changed

**Found by** the model that fixed [swapped-jar-gives-another-builds-fingerprint](swapped-jar-gives-another-builds-fingerprint.md).

**Showed as.** A class file was written while a seeder started. `await` said "seeded" for a build that no instance could have.

**Cause.** A JVM whose files have changed is a build of its own, and a seeder published to that.

**Fix.** Such a seeder says that it cannot seed, and publishes nothing.

**Cost.** None.

**Test.** `faults/seeding/await-passes-for-changed-files`.
