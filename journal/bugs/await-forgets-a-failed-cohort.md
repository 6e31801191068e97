# Await forgets a failed cohort

**Found by** a model tester.

**Showed as.** With 35 cohorts, `await` forgot the one that had failed.

**Cause.** A status held only 64 notes of runs, several for each run.

**Fix.** It holds one note for runs that were started alike. `await` fails if a run that it judges is the last of a full list. A failure can still be pushed out by 64 later runs of other names or ids in the same build.

**Cost.** A node reads up to 1,024 notes of runs for a changed build.

**Test.** `faults/seeding/await-forgets-a-failed-cohort`
