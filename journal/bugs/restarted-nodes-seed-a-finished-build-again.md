# Restarted nodes seed a finished build again

**Found by** a model tester.

**Showed as.** After a restart of the nodes, two starts were chosen to seed methods that no seeder can share.

**Cause.** The count of what the last seeder could not share was only in memory.

**Fix.** [The nodes store the round](../choosing-seeders.md#what-outlasts-a-node), with that count.

**Cost.** The round takes room in the store.

**Test.** `faults/seeding/restarted-nodes-seed-a-finished-build-again`
