# `await` passed for a job whose hook failed it

**Found by** a model tester.

**Showed as.** A batch job's shutdown hook halted with 3, and `await` named its exit with 0 as the evidence.

**Cause.** The final note went by the status with which the exit began, while the service's hooks still ran.

**Fix.** A seeder that exits by itself waits for those hooks before it writes that note. It still compiles and saves beside them. The case failed before the fix.

**Cost.** One save comes after the hooks. A job whose hook halts with 0 is not seeded.

**Test.** `faults/seeding/await-passes-for-a-hook-that-fails-the-job`.
