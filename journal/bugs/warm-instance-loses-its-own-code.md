# A warm instance passed for an early start, and lost its own code

**Found by** a model that tested [the rules for an early start](../an-early-start.md), before any release had them.

**Showed as.** An instance started from a pack, and compiled twelve hot methods that the pack lacked. Later seeders published code for its lukewarm methods, and then for those twelve. All twelve entries replaced its own C2 code. With no lukewarm methods, none did. So a `reseed` or a new cohort could give a long warm instance code that was made for other traffic. We did not time the loss.

**Cause.** A respite after a pack with code counted as a sign of warming up, at any age. But every instance has lukewarm methods, whose entries earn a respite. The verdict also held for good.

**Fix.** After a minute with no new routine, an instance is judged anew, and only by C2's queue.

**Test.** `agent/warm-instance-loses-its-own-code` and `SupplyTest`.

**Cost.** Not measured. Nothing changes while routines come at least once a minute. A start beside a seeder whose wait is longer keeps its own code, unless ten methods wait for C2 when an entry comes.

**What remains.** An instance that gets warm within a minute of its last routine can still lose its code so.
