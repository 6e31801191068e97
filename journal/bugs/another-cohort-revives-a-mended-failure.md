# Another cohort revives a mended failure

**Found by** a model tester, in a fix that was not released yet.

**Showed as.** `await` failed for a run that had been replaced, once another cohort was seeded in its build.

**Cause.** It took the order of a build's naming for that of each run in it.

**Fix.** That order speaks only for the build's latest run, and only without `--run`.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeding/another-cohort-revives-a-mended-failure`
