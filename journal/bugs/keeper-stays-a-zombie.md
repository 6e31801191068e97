# The keeper of a large pack stayed a zombie

**Found by** a model reviewer as [a lead](../reviews/foreign-code-keeper-and-locks.md#leads), and shown by a model tester at 74232d59.

**Showed as.** In a container whose first process reaps no orphans, three warm jobs left three zombies. A worker's JVM that starts jobs is such a first process, and so is `sleep` under `docker exec`.

**Cause.** The keeper is an orphan, and was a thread only if the JVM itself was the first process.

**Fix.** It is a process only if the first process has the name of a known init or shell.

| Not built | Why |
| --- | --- |
| A child that the JVM reaps at its exit | The service would see it, and a killed JVM would leave it all the same. |
| To ask whether the first process handles `SIGCHLD` | The first process of our own machine does not, and reaps. |

**Cost.** Under any other first process, [a frozen disk](frozen-disk-holds-up-an-instance.md) can hold up the JVM's exit, as it does where the JVM is the first.

**Test.** `faults/agent/keeper-stays-a-zombie`. The two cases that need a keeper's process now run as their own first process.
