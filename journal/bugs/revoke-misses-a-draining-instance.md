# A revoke missed an instance that was draining

**Found by** two model testers. 5f382f87 has it too.

**Showed as.** After SIGTERM, a service went on serving in its shutdown hook. `revoke` said "0 of 0" and exited with 0, while the revoked code ran on.

**Cause.** The agent's hook ran beside the service's, and closed the client at once.

**Fix.** If the service has hooks, an instance that does not seed follows the cache until they have ended. It no longer bids to seed meanwhile.

**Cost.** The agent's part of such an exit now comes after the service's hooks, and not beside them. The file of `--stats` is written before and after them. If a hook halts the JVM, it has only the last sample. A seeder's exit is unchanged, so a draining seeder still stops watching its AOT cache.

**Test.** `faults/agent/revoke-misses-a-draining-instance` and `faults/client/revoked-code-runs-on-in-a-hook`, which the testers saw fail without the fix. `faults/agent/instance-with-hooks-exits-in-every-way` guards the later exit.
