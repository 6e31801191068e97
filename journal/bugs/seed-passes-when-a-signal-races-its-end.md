# `run --seed` passed if SIGTERM came as its program ended

**Found by** a model, as a lead from reading.

**Showed as.** Exit status 0 with a dead cache, after `seeding failed`.

**Cause.** Both the signal's thread and the guest's went to finish the run. The first one seeded and failed. The second took a finished run for a good one, and halted first.

**Fix.** It gets the first one's result.

**Cost.** None.

**Test.** `faults/seeding/seed-passes-when-a-signal-races-its-end`, which holds the two threads with a debugger.
