# An ended seeder finishes a native call

**Found by** a model tester, at 74232d59. [An earlier page](seeder-works-on-after-its-exit.md) names it as a limit, but the known issues did not.

**Shows as.** A job runs a long `INSERT` through sqlite-jdbc 3.50.3.0 on a thread, gives up after 200 ms, says so and exits with 3. Under plain `java`, and as a warm instance, the table has 0 rows. As a seeder that `--auto-seed` chose, with a sound cache, it has 4,000, in two runs of two. So whoever runs the failed job again has each row twice.

**Breaks** the promise that outputs are those of plain `java`. The manual says that the service's threads are suspended.

**Cause.** `vm/Suspension` stops a thread in native code only when it comes back. Plain `java` ends that thread within about 300 ms. A seeder leaves it up to 140 s, and a library's own threads too.

**Fix.** If a thread of the service is still inside a library 300 ms after the others have stopped, the process ends, as plain `java`'s does. The JDK's and Netty's native methods do not count, as they make one system call and return.

We did not build a signal whose handler never returns. It would stop a thread while that holds `malloc`'s lock, and a library's destructor that joins its threads would hang the halt.

**Cost.** Such a seeder gives up its last entries. A short job that always leaves a thread in a library so never finishes a seeding. A library's own threads still run until the end.

**Test.** `faults/seeder/ended-seeder-finishes-a-native-call`, which failed before the fix on JDK 25 and 21.
