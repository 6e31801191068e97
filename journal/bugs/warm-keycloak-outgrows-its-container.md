# A warm Keycloak that does not seed is killed in a container that leaves it a tenth spare with the cache away (open)

**Found by** a model tester, at 160ad050.

B1, B9, J25; crash. A warm Keycloak 26.4.7 with its own JVM options, which does not seed, is killed in a container where it fits without shared code. The known issues say "6 to 21 MiB more".

Trigger: a large pack (18,000 entries) and a container sized for plain `java`.

Cause: `instance/Work` makes a `MemoryGuard` only for a seeder, so an instance takes code whatever its limit. Where the memory goes is not traced.

Seen: this script's warm peak was 528 MiB, against 425 with the cache away. In 467 MiB it was killed in 2 of 2 starts, and the control in 0 of 2. A build that had been seeded for 13 minutes peaked 147 MiB above plain `java`, and was killed in 4 of 4 starts at 520 to 560 MiB. Two shorter seedings survived 560.

It takes about seven minutes.

**Test.** `faults/agent/warm-keycloak-outgrows-its-container`, an expected failure.
