# `await` passed for a seeder whose constructor failed

**Found by** a model tester.

**Showed as.** A service with an instance `main` threw in a field's initializer and exited with 1. `await` said "seeded, 100%".

**Cause.** The JDK's launcher reports that exception by itself, so the exit looked like a return from `main`.

**Fix.** An instance `main` must have been called, by the interpreter's count.

**Cost.** None.

**Test.** `faults/seeding/await-passes-for-failed-constructor`.
