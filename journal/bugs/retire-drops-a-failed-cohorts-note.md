# A retire made `await` pass for a cohort that cannot seed

**Found by** a model tester, by reading.

**Showed as.** One cohort's seeder could not seed, and another's started later and finished. After `retire --keep-last 1`, `await` exited with 0.

**Cause.** A build with only a failed seeder's note was kept only if that seeder was the last of its name. But `await` judges the last of each cohort.

**Fix.** The note stays until a later seeder of the same cohort has replaced it, or the name's other builds go. `expire` shares that code.

**Cost.** Such notes stay longer.

**Test.** `faults/seeding/retire-drops-a-failed-cohorts-note`, which failed without the fix.
