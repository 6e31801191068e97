# revoke-misses-a-plain-start-from-an-aot-cache (open)

**Found by** a model.

**Shows as.** A JVM that starts from an AOT cache but runs as plain java, or has stopped seeding, does not follow it, so revoke exits with 0 and each restart uses the file again.

Class: W (a false success of revoke)

Takes: plain use (a seeder whose own build was purged first), or a JVM without C2

Promise: docs/aot.md, each instance that has started from a revoked file deletes it, and "`revoke` counts it and exits with 1 until you restart it"

Shows: such a JVM runs classes of the file and can reach the node. `revoke` of the file says "0 of 0 instances" and exits with 0, and the folder keeps the file. An ordinary instance is counted, and deletes it.

Cause: hotspot/instance/Comeback.java, `work`, keeps the `AotWatch` only while `Work` runs. `Instance.live` returns before that for a JVM that runs plain, and a seeder's `Work` ends for good at a purge.

Same mistake: by reading, a chosen seeder after a revoke and its lift, each other cause of a plain run, and each instance of 5a990681.

**Fix.** None yet.

**Test.** `faults/aot/revoke-misses-a-plain-start-from-an-aot-cache`, which is expected to fail.
