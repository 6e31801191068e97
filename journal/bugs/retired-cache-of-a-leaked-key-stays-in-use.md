# A retired AOT cache of a leaked key stays in use

**Found by** a model tester, who followed the runbook's steps for a leaked key.

**Shows as.** `retire` says that it has retired the AOT cache. A host that had fetched the file keeps it, and each later start loads the service's classes from it.

**Cause.** A start and `--fetch` heed only a revocation or a purge, and the steps asked for neither.

**At first.** None was tried in the code. The steps now have the operator empty those folders, and say what to do with pinned and revoked builds.

**Test.** `faults/aot/retired-cache-of-a-leaked-key-stays-in-use`, which is expected to fail.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
