# Service sees the agents room and threads (open)

**Found by** a model.

**Shows as.** A service can hold more than its -Xmx, and finds the agent's threads among its own.

**Test.** `faults/agent/service-sees-the-agents-room-and-threads`, an expected failure.
