# An ended seeder cuts off a library's destructor (open)

**Found by** a model tester, who read 437bf7a7. The case passes at 74232d59.

**Shows as.** A native library writes a record to a logger through `popen`, and leaves the flush to the exit. Under plain `java` and as an instance, the record arrives. As a seeder it is lost, and the status is 0. That happened in four runs of four, on JDK 25 and 21.

Another library's destructor wakes its thread through a pipe, and joins it. That seeder took 67 s where it had taken 6, and the rest of the destructor never ran. A thread that takes the pipe's end for its signal stops without a hang.

**Breaks** the promise that a seeder's outputs are those of plain `java`.

**Cause.** `wire/Sessions` gives each socket, and each pipe that an exec would keep, a silent socket in its place. The process then halts in the usual way, which runs the libraries' destructors and flushes the C library's streams. Their writes succeed and go nowhere. Sockets were not tried.

**Test.** `faults/seeder/ended-seeder-cuts-off-a-librarys-destructor`, an expected failure.
