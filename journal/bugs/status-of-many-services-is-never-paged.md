# A status of many services was never paged

**Found by** a model tester.

**Showed as.** With 2,730 builds of 13 services, the fleet key's `status`, `revoke`, `retire` and `expire` all failed.

**Cause.** A node bounded each service's share of a status, but not their sum. The first answer passed a frame, so the tool never learned that it should ask for pages.

**Fix.** The first answer has about 4 MiB at most, whoever owns the builds. Each page gives the tool its timeout anew. A node whose cache of notes is full drops a small part of it, where it used to drop all and read every build again.

**Cost.** Tools ask for pages from 4 MiB on, and then read those 4 MiB twice.

**Test.** `faults/cluster/status-of-many-services-is-never-paged`, which failed without the fix.
