# Each plain probe left the service a zombie

**Found by** a model tester.

**Showed as.** Ten probes that ran as plain `java` left ten zombies under a JVM that was its container's first process.

**Cause.** The launcher orphaned the process that counts a plain start, and a JVM never waits for a child that it has adopted.

**Fix.** The launcher always waits up to 50 ms for that child, so with a node that answers or refuses there is no orphan, whatever the first process is. After that time it ends the child if a JVM would adopt it. A probe that has a seeder's `FLEETWARM_OPTIONS` starts no teller there either.

What remains: while the nodes are silent, a first process that is no JVM and never waits, such as `sleep`, still gets a zombie for each plain start. Ending the child everywhere would lose the count of every host that is over 25 ms from its nodes.

**Cost.** A plain start waits for one exchange with a node, and 50 ms at most.

**Test.** `faults/launcher/plain-probes-leave-zombies`.
