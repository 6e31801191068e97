# A killed seeder of the small runtime leaves its command

**Found by** a model tester.

**Showed as.** After SIGKILL, the command of `--while` ran on.

**Cause.** Only the seeder's exit stopped it.

**Fix.** Both runtimes start it through `Evidence.shell`, which sends SIGTERM to its process group when the seeder's end of a pipe closes. The small runtime gets that group from `setsid`.

**Cost.** Two idle shells. `--while` in the small runtime needs `setsid`, which util-linux and BusyBox have, and its command has no controlling terminal. The case failed before the fix.

**Test.** `faults/seeding/killed-guests-seeder-leaves-its-command`.
