# upgrade-makes-an-old-purge-new

**Found by** a model.

**Shows as.** An upgraded node dates an earlier release's purge at its own start, so a seeder that began after the purge loses its code and fails await.

Class: P

Takes: something unusual: a build that an earlier release has purged, and a seeder that starts while the only node is down for its upgrade

Promise: docs/guarantees.md, a client holds back only what it had queued before a purge; a seeder may start before the cache.

Shows: `await` fails with "not all of its code could be saved", and the seeder's log gives no reason. The purge was over before the seeder began.

Cause: `PurgeDates.ageMs` takes a purge without a date for one at the odometer's zero, which is the upgraded node's start. That errs on the safe side.

**Fix.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
