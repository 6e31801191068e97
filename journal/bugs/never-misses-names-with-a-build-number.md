# Never misses names with a build number

**Found by** a model tester.

**Showed as.** With `ledger never`, `expire` dropped `ledger-1.4.0-1`.

**Cause.** The name was read as of a service `ledger-1.4.0`, which fell under `*`.

**Fix.** Without a key or a line of its own, a build is also spared by each line whose service begins its name.

**Cost.** Such a line also spares `ledger-api`.

**Test.** `faults/cluster/never-misses-names-with-a-build-number`
