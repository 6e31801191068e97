# revoke-misses-a-draining-seeders-aot-cache (open)

**Found by** a model.

**Shows as.** A seeder that started from an AOT cache stops following it when its hooks begin, so revoke exits with 0 and the file stays.

Class: W (a false success of revoke)

Takes: something unusual: a seeder that started from an AOT cache, and a revoke of that file while it drains in a shutdown hook

Promise: docs/runbook.md, `revoke` exits with 0 only if every instance has confirmed, or was seen to end.

Shows: `revoke` says "0 of 0 instances" and exits with 0. The seeder runs on from the file, which stays in its folder.

Cause: `Instance.beginDrain` leaves out seeders, so `exit` closes their `AotWatch` as the hooks begin.

**Fix.** None yet.

**Test.** `faults/aot/revoke-misses-a-draining-seeders-aot-cache`, which is expected to fail.
