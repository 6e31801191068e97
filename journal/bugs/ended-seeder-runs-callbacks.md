# An ended seeder runs the service's callbacks

**Found by** a model tester, by reading, at 74232d59.

**Shows as.** A service has a timer of the C library call Java code through JNA 5.17.0, ten times a second, and exits with 3. From 400 ms after the exit on, plain `java` and a warm instance ran no callback. Two seeders that `--auto-seed` chose, with a sound cache, ran 6 and 13, the last after 1.6 s. So it goes for as long as the exit lasts.

**Breaks** the promise that outputs are those of plain `java`, and the manual's word that the service's threads are suspended.

**Cause.** `Standstill` looks for new threads every 100 ms. A native thread that attaches, calls and detaches between two looks is never seen. Plain `java` blocks each attach once it halts.

**Fix.** `vm/Attachments` has a thread that attaches during the exit wait for good, as at a JVM that has halted. The bar is lifted for the halt itself, where a library's destructor may attach.

**Test.** `faults/seeder/ended-seeder-runs-callbacks`, which failed before the fix on JDK 25 and 21.
