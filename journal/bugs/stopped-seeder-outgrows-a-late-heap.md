# A stopped seeder outgrows its limit when the heap fills late

**Found by** a model, as what [the rules for a seeder's memory](../a-seeders-memory.md) have left.

**Shows as.** The seeder stops in time, and still peaks at 487 to 492 MiB where plain `java` takes 455 to 465. That passed a limit with 5% to spare in two of three runs. The limit is a folder of files, so nothing is killed.

**Cause.** The pod had ample room when it bid. A seeder that stops keeps its profiles and their code.

**What was tried.** A reserve at which a seeder stops, and holding a tight pod's bid until it has stopped growing. Demanding room for the whole heap would leave ordinary pods cold.

Later, [giving memory back and giving up compiles](../a-seeders-memory.md#the-account) brought the peak to 465 to 473 MiB in seven of eight runs. One run on one core still reached 502. The profiles stay, and they grow with the service.

**Fix.** A seeder asks [the budget](../one-owner-for-memory.md) for what it keeps, and that counts the heap which the service has yet to touch. Past its share it profiles and compiles only as plain `java` would, and still publishes that code. Each step below was run in a real control group of 480 or 488 MiB, where plain `java` peaks at 452 to 468.

| Step | Peaks in MiB |
| --- | --- |
| A share of a twelfth of the limit | 464, 470, and killed once in three runs |
| No share where the heap's present size fills the limit | 464 to 474, and killed twice in six. We had blamed the profiles, but C2 had been kept waiting, and compiled it all just as the heap was full. |
| C2 waits no more from then on | 459 to 466 in six runs, and 465 to 490 in eight runs of the case |
| A stopped seeder inlines little as soon as the untouched heap would make it tight | 463 to 474 in twelve |
| It collects a serial heap once as it stops, so that new objects take the pages of its garbage | 456 to 468 in twelve |

**Test.** `faults/seeding/stopped-seeder-outgrows-a-late-heap`, and `MemoryBudgetTest`.

**Cost.** Such a pod's pack lacks the lukewarm methods, and its code comes from shorter profiles. A seeder that stops has one pause for a serial heap of up to 1 GiB.
