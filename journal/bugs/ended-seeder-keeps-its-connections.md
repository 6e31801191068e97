# An ended seeder keeps its connections, Unix sockets and pipes

**Found by** a model tester, by reading, at 74232d59.

**Shows as.** While an ended seeder compiles and saves, a server at which it has a session takes it for alive. A database keeps a session's locks for as long. Callers of its Unix socket are not refused, and hang. A helper process that ends with its input runs on. That lasts up to 6 s after a signal, and up to 140 s otherwise. Under plain `java` all three see the end at once.

**It loses messages.** A worker waits in Jedis 5.2.0's `blpop` at a real Redis, and runs `javac` for each job. After 40 jobs it gets SIGTERM, and 1 s later one more job is queued. Under plain `java` (three runs) and as a warm instance (one), that job stays in the queue. As a seeder that `--auto-seed` chose, with a sound cache, the worker took 3.1 to 3.4 s to end, and Redis handed the job to its suspended thread. So it was neither done nor queued, in two of three runs on JDK 25 and three of three on 21. The sixth seeder had ended within the second.

**Breaks** the promise that outputs are those of plain `java`, in the way that [the ports](ended-seeder-keeps-its-ports.md) did. It differs in that the peer can be on another machine, and cannot wait for the process's end.

**Cause.** `wire/Ports` closes only sockets that wait at an IP port, and the connections that came in there.

The tester then lost data with it. A worker with Jedis waited in Redis's `BLPOP` and got SIGTERM. A job that was queued a second later went to the suspended thread, in five seeders of six.

**Fix.** `wire/Sessions` closes each socket and pipe but ours and the standard outputs, as soon as the threads are quiet, or after 300 ms. Our sockets carry a mark that the kernel keeps. The first version spared those that an exec would close, which also spared a library's.

**Cost.** One more system call for each socket of the agent. A library's thread can still open a new connection.

**Test.** `faults/seeder/ended-seeder-keeps-its-connections`, which failed before the fix on JDK 25 and 21.
