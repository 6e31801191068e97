# The keeper of a large pack stays a zombie (open)

**Found by** a model reviewer as [a lead](../reviews/foreign-code-keeper-and-locks.md#leads), and shown by a model tester at 74232d59.

**Shows as.** In a container whose first process reaps no orphans, three warm jobs left three zombies. With a pack of under 4 MiB they left none. A worker's JVM that starts jobs is such a first process, and so is `sleep` under `docker exec`. Each zombie counts against the container's limit on processes.

**Breaks** the manual's word that this process ends with the service. [Plain starts](plain-probes-leave-zombies.md) had the same fault.

**Cause.** `KeeperProgram.asProcess` forks to be an orphan. `Keeper.launch` takes a thread only if the JVM itself is the first process.

**Test.** `faults/agent/keeper-stays-a-zombie`, an expected failure.
