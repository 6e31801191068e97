# Await passes for a revoked build

**Found by** a model tester.

**Showed as.** `await` passed, and every instance started cold.

**Cause.** The verdict ignored revocations.

**Fix.** `await` and `vouch` fail for a revoked build.

**Cost.** None.

**Test.** `faults/seeding/await-passes-for-a-revoked-build`
