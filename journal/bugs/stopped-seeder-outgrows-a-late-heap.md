# A stopped seeder outgrows its limit when the heap fills late (open)

**Found by** a model, as what [the rules for a seeder's memory](../a-seeders-memory.md) have left.

**Shows as.** The seeder stops in time, and still peaks at 487 to 492 MiB where plain `java` takes 455 to 465. That passed a limit with 5% to spare in two of three runs. The limit is a folder of files, so nothing is killed.

**Cause.** The pod had ample room when it bid. A seeder that stops keeps its profiles and their code.

**What was tried.** A reserve at which a seeder stops, and holding a tight pod's bid until it has stopped growing. Demanding room for the whole heap would leave ordinary pods cold.

**Test.** `faults/seeding/stopped-seeder-outgrows-a-late-heap`, an expected failure.
