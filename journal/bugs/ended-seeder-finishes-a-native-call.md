# An ended seeder finishes a native call (open)

**Found by** a model tester, at 74232d59. [An earlier page](seeder-works-on-after-its-exit.md) names it as a limit, but the known issues did not.

**Shows as.** A job runs a long `INSERT` through sqlite-jdbc 3.50.3.0 on a thread, gives up after 200 ms, says so and exits with 3. Under plain `java`, and as a warm instance, the table has 0 rows. As a seeder that `--auto-seed` chose, with a sound cache, it has 4,000, in two runs of two. So whoever runs the failed job again has each row twice.

**Breaks** the promise that outputs are those of plain `java`. The manual says that the service's threads are suspended.

**Cause.** `vm/Suspension` stops a thread in native code only when it comes back. Plain `java` ends that thread within about 300 ms. A seeder leaves it up to 140 s, and a library's own threads too.

**Test.** `faults/seeder/ended-seeder-finishes-a-native-call`, an expected failure on JDK 25 and 21. It pauses the cache only to give the exit a known length.
