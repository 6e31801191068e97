# Open: many clients in one starved JVM are late

**Found by** a model, in `faults/lib/cluster/run.sh ./fleetwarm 5 302 new_members`.

**Showed as.** Feeds took up to 3.2 s on 16 cores, and 5.1 s on eight. It has not run on more.

**Cause.** [The clients wait for their threads to start.](record-misses-the-deadlines.md) A run starts about 19,000.

**What was tried.** With one session for nodes and clients the waits are far shorter. A second model judged that an easier test, so the record keeps a session for each process.

**What is left to try.** The clients of a process could share idle threads, or ask all nodes from one thread. Neither was built.

**Test.** `faults/deadlines/record-with-starved-clients-is-late`, expected to fail.
