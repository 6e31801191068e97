# A library cannot join its thread after a seeder's exit (open)

**Found by** a model tester, by reading 437bf7a7. 74232d59 passes.

**Shows as.** A library's thread attaches for each call of Java. Its destructor stops that thread, joins it and flushes. Plain `java` flushes and ends at once. If the thread attaches during a seeder's exit, the halt hangs until its deadline of 60 s, and nothing is flushed. The status stays 0. The library is the tester's own.

**Breaks** the promise that outputs are those of plain `java`.

**Cause.** `vm/Attachments` keeps such a thread in `pause` for good, also once the bar is lifted for the halt. Plain `java` does so only to a thread that attaches in the moment of its halt. A seeder's window is up to 140 s.

**Test.** `faults/seeder/library-cannot-join-its-thread-after-a-seeders-exit`, an expected failure on JDK 25 and 21.
