# `revoke` missed a draining instance that was told to seed

**Found by** a model tester.

**Showed as.** `revoke` exited with 0 while the instance's hooks ran the code.

**Cause.** The mere word `--seed` made it exit as a seeder, though it ran shared code.

**Fix.** Once the options are read, only its real role counts. The case failed before the fix.

**Cost.** None.

**Test.** `faults/agent/revoke-misses-a-draining-would-be-seeder`.
