# await-misses-a-plain-seeder-beside-a-first-jvm (open)

**Found by** a model.

**Shows as.** Where a container's first process is a JVM, such as a CI agent, a seeder that runs as plain java does not tell await, which waits for its timeout.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: D11, `await` fails sooner, with the reason, if the seeder cannot seed

Shows: Under a first process that is a JVM, `await` times out with "no seeder has reported", though the seeder matches its `--program`. Under a shell, and in 5a990681, it gives the cause.

Cause: Since 3431db4a, `start_service` takes every such JVM with `--seed` in `FLEETWARM_OPTIONS` for a probe.

**Fix.** None yet.

**Test.** `faults/seeding/await-misses-a-plain-seeder-beside-a-first-jvm`, which is expected to fail.
