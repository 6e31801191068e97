# An instance with hooks exits in every way

**Guards against** an exit that differs from plain `java`'s, now that [the agent waits for the service's hooks](revoke-misses-a-draining-instance.md). No tester found this.

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/agent/instance-with-hooks-exits-in-every-way`.
