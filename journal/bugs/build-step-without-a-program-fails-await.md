# Build step without a program fails await

**Found by** a model tester.

**Showed as.** `java -Xshare:dump` in a start script failed `await` despite `--program`.

**Cause.** `CannotSeed` skipped that test for a JVM with no program.

**Fix.** It always applies the test.

**Cost.** None.

**Test.** `faults/seeding/build-step-without-a-program-fails-await`
