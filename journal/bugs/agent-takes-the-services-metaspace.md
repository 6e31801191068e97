# The agent used up the service's metaspace

**Found by** a model tester, at e0f0cbc.

**Showed as.** `OutOfMemoryError: Metaspace` in a service that fits its `MaxMetaspaceSize` under plain `java`.

**Cause.** The agent's classes, 2 MB in an instance and 3 MB in a seeder, counted against that limit.

**Fix.** Before `main`, `Room` raises a given limit by 8 MB. The VM reads it at each commit, so it does not matter where the option stood.

**Cost.** The service sees the higher limit, and may use what the agent leaves of it.

**Test.** `faults/agent/agent-takes-the-services-metaspace`.
