# An attaching thread cut a seeder's exit short

**Found by** a model tester, on [the new exit](../a-seeders-exit.md).

**Showed as.** A batch job exited with 0, but `await` failed, in 2 of 6 runs.

**Cause.** The VM lists a native thread before its constructor has run. Asking for its group threw, and the seeder gave up.

**Fix.** Such a thread counts as the service's.

**Cost.** None.

**Test.** `faults/seeder/attaching-thread-cuts-a-seeders-exit-short`.
