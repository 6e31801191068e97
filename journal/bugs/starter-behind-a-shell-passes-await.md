# starter-behind-a-shell-passes-await (open)

**Found by** a model.

**Shows as.** If the seeder only starts the real server through a shell that stays, await passes though none of the server's code is shared.

Class: W (a false success of `await`)

Takes: unusual use (a starter that runs the server through a script without `exec`, or through a pipe)

Promise: D10; docs/deploys.md: `await` fails "if the seeder has no hot code of its own and has started another JVM"

Shows: With `exec java ...`, `await` exits with 1 and says why. With `java ... | tee server.log` it exits with 0, and the build counts as seeded.

Cause: `seeder/ChildJvms` looks only at the seeder's direct children.

**Fix.** None yet.

**Test.** `faults/seeding/starter-behind-a-shell-passes-await`, which is expected to fail.
