# Each plain probe left the service a zombie

**Found by** a model tester.

**Showed as.** Ten probes that ran as plain `java` left ten zombies under a JVM that was its container's first process.

**Cause.** The launcher orphaned the process that counts a plain start, and a JVM never waits for a child that it has adopted.

**Fix.** The launcher always waits up to 50 ms for that child, so with a node that answers or refuses there is no orphan, whatever the first process is. After that time it ends the child if a JVM would adopt it. A probe that has a seeder's `FLEETWARM_OPTIONS` starts no teller there either.

Later fixes cover [other first processes](silent-nodes-let-zombies-pile-up.md) and [a real seeder there](await-misses-a-plain-seeder-beside-a-first-jvm.md).

**Cost.** A plain start waits for one exchange with a node, and 50 ms at most.

**Test.** `faults/launcher/plain-probes-leave-zombies`.
