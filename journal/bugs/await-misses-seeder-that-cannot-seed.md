# `await` passed though the latest seeder could not seed

**Found by** a model tester, at e0f0cbc.

**Showed as.** A release changed to a collector that cannot seed, and `await` passed for its old fingerprint.

**Cause.** It looked at the share before the notes of such seeders.

**Fix.** Such a note outranks every share until a later seeder names a build. A seeder that meets a full heap after it has reached 95% sends none.

**Cost.** One unfit seeder closes the gate for its name, even if another has finished.

**Test.** `faults/seeding/await-misses-seeder-that-cannot-seed`.
