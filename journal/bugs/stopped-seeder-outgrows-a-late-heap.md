# A stopped seeder outgrows its limit when the heap fills late (open)

**Found by** a model, as what [the rules for a seeder's memory](../a-seeders-memory.md) have left.

**Shows as.** The seeder stops in time, and still peaks at 487 to 492 MiB where plain `java` takes 455 to 465. That passed a limit with 5% to spare in two of three runs. The limit is a folder of files, so nothing is killed.

**Cause.** The pod had ample room when it bid. A seeder that stops keeps its profiles and their code.

**What was tried.** A reserve at which a seeder stops, and holding a tight pod's bid until it has stopped growing. Demanding room for the whole heap would leave ordinary pods cold.

Later, [giving memory back and giving up compiles](../a-seeders-memory.md#the-account) brought the peak to 465 to 473 MiB in seven of eight runs. One run on one core still reached 502. The profiles stay, and they grow with the service, so the case stays open.

**Test.** `faults/seeding/stopped-seeder-outgrows-a-late-heap`, an expected failure.
