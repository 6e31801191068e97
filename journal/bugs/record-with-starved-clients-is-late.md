# Open: many clients in one starved JVM are late

**Found by** a model, in `faults/lib/cluster/run.sh ./fleetwarm 5 302 new_members`.

**Showed as.** Feeds took up to 3.2 s on 16 cores, and 5.1 s on eight. It has not run on more.

**Cause.** [The clients wait for their threads to start.](record-misses-the-deadlines.md) A run starts about 19,000.

**What was tried.** With one session for nodes and clients the waits are far shorter. A second model judged that an easier test, so the record keeps a session for each process.

**Fix, in part.** The clients of a process now share their links' idle threads (`LinkThread`). A herd of 200 clients behind proxies then started 884 to 1,206 threads in place of 1,954 to 1,991, in three herds each. About 600 of those are not the links'. It costs one more lock for each call that finds its link idle.

**Why it is open.** The case needs about twelve cores, and was not timed again. On five it was late even in its calm phase before the fix. To ask all nodes from one thread would need sockets that do not block, which was not built.

**Test.** `LinkThreadTest`, and `faults/deadlines/record-with-starved-clients-is-late`, expected to fail.
