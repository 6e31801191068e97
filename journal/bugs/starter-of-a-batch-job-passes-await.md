# starter-of-a-batch-job-passes-await (open)

**Found by** a model.

**Shows as.** If a seeder with --batch has another JVM do the job and waits for it, await passes though none of the job's code is shared.

Class: W (a false success of await)

Takes: plain use: `--batch` on a starter that has some hot code, runs the job in another JVM, and waits for it

Promise: docs/deploys.md, `await` fails if the seeder has started another JVM and has used less CPU time than that.

Shows: `await` exits with 0, and the job has no code. The child has used six times the starter's CPU time.

Cause: `ChildJvms` sees only processes that still run, and a batch job's child has ended before the final note. The time of the children that were waited for (`cutime`, `cstime`) is not read.

**Fix.** None yet.

**Test.** `faults/seeding/starter-of-a-batch-job-passes-await`, which is expected to fail.
