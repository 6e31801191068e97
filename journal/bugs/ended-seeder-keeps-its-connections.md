# An ended seeder keeps its connections, Unix sockets and pipes (open)

**Found by** a model tester, by reading, at 74232d59.

**Shows as.** While an ended seeder compiles and saves, a server at which it has a session takes it for alive. A database keeps a session's locks for as long. Callers of its Unix socket are not refused, and hang. A helper process that ends with its input runs on. That lasts up to 6 s after a signal, and up to 140 s otherwise. Under plain `java` all three see the end at once.

**Breaks** the promise that outputs are those of plain `java`, in the way that [the ports](ended-seeder-keeps-its-ports.md) did. It differs in that the peer can be on another machine, and cannot wait for the process's end.

**Cause.** `wire/Ports` closes only sockets that wait at an IP port, and the connections that came in there.

**Test.** `faults/seeder/ended-seeder-keeps-its-connections`, an expected failure on JDK 25 and 21.
