# purged-aot-cache-stays-in-use (open)

**Found by** a model.

**Shows as.** A host that runs no --fetch between the revoke of an AOT cache and its purge keeps the purged file, and gives it to each later start.

Class: W (a false success)

Takes: plain use of `revoke`

Promise: docs/aot.md: after `revoke`, "The next `--fetch` then deletes the file from its folder"; docs/runbook.md: "If the code was at fault, purge it."

Shows: `revoke` and `revoke --lift --purge` of the file both exit with 0. A host that started nothing between them keeps the purged file through its next `--fetch`, and its starts load classes from it. No node or link fails. A host that had a start between them does without.

Cause: for a fitting file, `--fetch` asks only whether its build is revoked just now (`Delivery.findsRevoked`). It takes an empty pack for "not revoked", and compares neither the epoch nor the published sum with the folder's. So, by reading, it keeps the old file after a seeder has published a new one too.

**Fix.** None yet.

**Test.** `faults/aot/purged-aot-cache-stays-in-use`, which is expected to fail.
