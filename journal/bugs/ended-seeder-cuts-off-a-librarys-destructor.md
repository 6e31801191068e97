# An ended seeder cuts off a library's destructor

**Found by** a model tester, who read 437bf7a7. The case passes at 74232d59.

**Shows as.** A native library writes a record to a logger through `popen`, and leaves the flush to the exit. Under plain `java` and as an instance, the record arrives. As a seeder it is lost, and the status is 0. That happened in four runs of four, on JDK 25 and 21.

Another library's destructor wakes its thread through a pipe, and joins it. That seeder took 67 s where it had taken 6, and the rest of the destructor never ran. A thread that takes the pipe's end for its signal stops without a hang.

**Breaks** the promise that a seeder's outputs are those of plain `java`.

**Cause.** `wire/Sessions` gives each socket, and each pipe that an exec would keep, a silent socket in its place. The process then halts in the usual way, which runs the libraries' destructors and flushes the C library's streams. Their writes succeed and go nowhere. Sockets were not tried.

**Fix.** Nothing tells a library's descriptors from the JDK's. So in a service that has called a library, only those are closed for whose input a Java thread waits. That is what [lost a job](ended-seeder-keeps-its-connections.md). To end such a seeder at once would have been exact, but a job with a library and an idle connection would then never seed.

**What is left.** Such a service's idle connections stay open until the process ends, as in 160ad050.

**Test.** `faults/seeder/ended-seeder-cuts-off-a-librarys-destructor`, which failed before the fix.

`faults/seeder/ended-seeder-with-a-library-takes-a-message` shows that the waiting reads still end.
