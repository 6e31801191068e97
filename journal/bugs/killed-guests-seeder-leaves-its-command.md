# killed-guests-seeder-leaves-its-command (open)

**Found by** a model.

**Shows as.** A seeder of the small runtime that gets SIGKILL leaves the command of --while running.

Class D. After a SIGKILL or a crash of a small runtime's seeder, the command of `--while` runs on.

Cause: only the seeder's exit stops it, in `app/Witness`. The stock JVM's fix needs a process group, which `ProcessBuilder` cannot make.

**Fix.** None yet.

**Test.** `faults/seeding/killed-guests-seeder-leaves-its-command`, which is expected to fail.
