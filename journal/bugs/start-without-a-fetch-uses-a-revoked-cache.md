# start-without-a-fetch-uses-a-revoked-cache (open)

**Found by** a model.

**Shows as.** A start that no --fetch precedes uses the AOT cache in its folder, although that has been revoked.

Class: P

Takes: plain use (a folder or an image that has the file, and no `--fetch` before the start)

Promise: docs/runbook.md, new instances of a revoked build start cold. docs/aot.md admits this exception.

Shows: `revoke` of an AOT cache's fingerprint exits with 0, and the next start loads its classes from that file. With an empty folder it does without.

Cause: the launcher chooses the file before `execve`, and asks no node, because no start may wait for the cache. A JVM cannot give the file up later.

**Fix.** None is possible while no start may wait for the cache: the JVM maps the file before any code runs. [The instance then deletes the file, and `revoke` counts it](revoke-misses-instances-of-an-aot-cache.md). `revoke` says that it cannot know of the folders.

**Test.** `faults/aot/start-without-a-fetch-uses-a-revoked-cache`, which is expected to fail.
