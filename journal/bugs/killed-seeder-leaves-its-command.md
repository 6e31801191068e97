# A killed seeder leaves its command

**Found by** a model tester.

**Showed as.** After SIGKILL of a seeder, the command of `--while` ran on.

**Cause.** Only the seeder's exit stopped it.

**Fix.** The command's shell waits on a pipe whose other end only the seeder holds, and sends SIGTERM to its group when that closes.

**Cost.** One more idle shell while the command runs.

**Test.** `faults/seeding/killed-seeder-leaves-its-command`
