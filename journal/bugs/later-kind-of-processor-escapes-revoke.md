# A later kind of processor escapes `revoke` (open)

**Found by** the model that gave each kind of processor its own build. Another model wrote the case.

**Shows as.** An operator runs `revoke pay-1.4.2`. Later an autoscaler puts that release on a new kind of host. Its instances there choose seeders and share code. That code is compiled anew, so it is bad only if the cause was in the program or in fleetwarm, and not in one seeder. Another collector or kind of heap has always had this effect, but takes a change by the operator.

**Cause.** A revocation belongs to a fingerprint. The command finds the builds that have the name, and stores nothing about the name itself.

**What a fix needs.** The nodes must store that a release is revoked, and revoke each build whose traits name that release. They cannot infer it from the release's other builds: an operator may have revoked just one by its fingerprint, and a retire drops a build's traits. So it is a new fact, which must outlast a retire and pass through nodes of earlier releases. We have not built it.

**Meanwhile.** Run `revoke NAME` again, or deploy under a new `--name`. `pin NAME` has the same limit, where the cost is one cold start after a rollback.

**Test.** `faults/cluster/later-kind-of-processor-escapes-revoke`.
