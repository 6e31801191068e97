# The agent's threads count against a limit (open)

**Found by** a model tester, as a lead at 5a990681.

**Shows as.** With a limit of 40 threads, a program could start 27 under plain `java` and 22 as an instance. Under the lowest limit at which plain `java` ran, the JVM did not start.

**Cause.** The agent needs threads for as long as shared code runs, if only to hear of a revocation. The system counts them with the service's, also in another process.

**What failed.** Running as plain `java` if the agent's first thread cannot start. That thread does start, and one that the JVM starts after its agents fails.

**Why there is no other fix.** Only the service knows how many threads it will need. To run as plain `java` under every limit would make each systemd unit and most pods cold. Fewer threads would move the border and not remove it. An unprivileged process can raise neither `pids.max` nor a hard limit.

**Test.** `faults/agent/agents-threads-count-against-a-limit`, an expected failure.
