# `await` failed while a mended seeder started

**Found by** a model tester, at e0f0cbc.

**Showed as.** It gave up at once on the note of a seeder that had failed in the minute before.

**Cause.** It took its first survey, and let a note count for 2 s after a later naming.

**Fix.** A failure must [stand for 10 s](await-passes-for-old-fingerprint.md) too. A name bears its seeder's start, so a note counts only if it is no older.

**Cost.** `await` tells of a seeder that cannot seed 10 s later.

**Test.** `faults/seeding/await-passes-before-a-late-seeder`, since `await` [needs a run](../a-record-for-each-build.md). Until then it was `await-fails-for-mended-seeder`.
