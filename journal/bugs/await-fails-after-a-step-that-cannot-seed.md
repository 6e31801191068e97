# `await` failed after a step that could not seed

**Found by** a model tester, in [an earlier fix](await-misses-seeder-that-cannot-seed.md).

**Showed as.** A start script ran a quick step without C2 and then the program, which seeded to 100%. `await` said that the seeder cannot seed.

**Cause.** The step's note bore the second at which the JVM that saves it had come up, and won a tie with the next name.

**Fix.** It bears the second at which that process began. In a tie, a build that has code wins.

**Cost.** An unfit seeder that starts in the same second as a sound one does not close the gate.

**Test.** `faults/seeding/await-fails-after-a-step-that-cannot-seed`.
