# A warm Keycloak was killed where plain `java` fitted

**Found by** a model tester, at 160ad050.

**How it showed.** With a pack of 18,000 entries, an instance that did not seed peaked at 528 MiB, against 425 with the cache away. In a limit of 467 MiB it was killed in both starts.

**Cause.** It held 108 MB of entries and claims in its own memory, and only a seeder looked at the limit. It also serves faster than a cold JVM, for which G1 enlarges the heap.

**Fix.** Entries wait in a file that the kernel can take back, and the instance asks [one budget](../one-owner-for-memory.md) for its code and for G1's steps.

**Test.** `faults/agent/warm-keycloak-outgrows-its-container` takes six minutes, and runs only when it is named. Its warm peaks were 444 to 451 MiB, against 449 to 472 with the cache away. `faults/agent/waiting-entries-outgrow-the-container` has the same cause, with a disk and without. It peaked at 413 MiB before the fix and at 356 to 365 after, where plain `java` takes 346.

**Cost.** The disk, and about a tenth more time for checks. In a tight container, a tenth to a fifth of Keycloak's methods got no shared code.
