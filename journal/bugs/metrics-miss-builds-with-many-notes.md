# The metrics missed builds

**Found by** a model, by reading.

**Showed as.** With 100 builds of 64 runs each, they counted 78 builds and 78% of the service's bytes.

**Cause.** They summed a status, which holds 2 MiB of each service.

**Fix.** The sums come from all stored builds.

**Cost.** The first scrape lists the notes of the builds that the status leaves out. Those still have no `build_seeded_ratio`.

**Test.** `faults/cluster/metrics-miss-builds-with-many-notes`, which failed without the fix.
