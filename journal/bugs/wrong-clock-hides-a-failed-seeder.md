# A wrong clock hid a failed seeder

**Found by** a model developer, as the limit of [an earlier fix](wrong-clock-passes-await-for-old-build.md).

**Showed as.** A name was used again by a seeder whose clock was ten minutes behind, and which failed. `await` passed for the old fingerprint.

**Cause.** Builds with one name were ordered by their seeders' clocks alone.

**Fix.** A seeder first reads from a majority when the name was last given, and gives it a later second. The note of one that cannot seed is no older than that either.
A name that was given while the seeder waited for the cache stays the later one.

**Cost.** One request. A clock that is behind by just so much that the last name seems to fall into that wait, of about a second with a sound cache, still loses.

**Test.** `faults/seeding/wrong-clock-hides-a-failed-seeder`, `PipelineTest`.
