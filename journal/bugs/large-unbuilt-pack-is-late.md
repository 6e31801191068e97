# A large pack that has yet to be built is late (open)

**Found by** a model. It was a known issue without a case.

**Shows as.** A first start of a new cohort had a pack of 143 MiB after 5.0 s, and one that was built after 0.6 s, on a busy machine.

**Cause.** One thread reads, compresses and seals a pack. The hottest routines go out as they are written, so only the end is late.

**Why it is open.** Packs have no bound on their size, so some size misses any deadline. [Stored packs](../stored-packs.md) leave that to a cohort's first start. To compress a pack on several threads would raise the size, and was not tried.

**Test.** `faults/cluster/large-unbuilt-pack-is-late`, an expected failure.
