# A status, a scrape and a retire took longer with each stored build

**Found by** a model, by reading. `faults/cluster/thrice-the-calm-load-stops-the-cache` then showed what follows from it.

**Showed as.** Under three times the calm load of followed builds, `revoke` of one fingerprint failed with "no majority of the cluster answered as ready", and revoked nothing.

**Cause.** Every status sorted all builds, also one for a name or a page, and first walked all followers on an event loop. `revoke` asked for all builds before it saved anything. Up to 32 statuses could stand before the heartbeats. A retire looked for pins in all builds. Each second the timer that drives the heartbeats walked all builds twice and all followers once, partly under a lock that each poll takes.

**Fix.** Indexes follow the log through `Changes`: `Holdings` has the builds in order with their sums, `Kinship` their names and services, and `Pins` the pinned ones. `Usage` looks only at what has changed, and reads the disk only as the node starts. `Attendance` is kept by build. Statuses are made one at a time. A status can be asked for by a fingerprint's digits, which `revoke` now does first.

A list of all builds still grows with them, page by page. So does a census with the followers that it counts, and a scrape with those and with the services. None of them runs on an event loop.

**Cost.** A scrape tells only of the builds that are in use, each service's latest, and the 1,024 that have changed last. After a start a node reads each build's notes once, for a fifth of its time at most. Leaving that to the first question failed: under overload a `revoke` then took 56 s.

**Test.** `ManyBuildsTest`.
