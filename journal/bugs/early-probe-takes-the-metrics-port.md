# If a Java probe of the pod runs at the moment that the service starts, the service has no metrics and no weight for life (open)

**Found by** a model tester, at 160ad050.

**Promise:** O57, J26, D23. **Severity:** cold or slow (a seeder that nobody can see).

**Trigger.** A pod has the chart's options, which have no `--program`. A probe that is written in Java runs at the moment that the service starts. The probe's agent holds the port of `--metrics`. The service says "cannot offer metrics" once, and has none for life, though the port is free two seconds later. It was then chosen to seed, with no gauge `seeder` for a canary's judge and no weight for a balancer.

**Cause.** `hotspot/instance/MetricsPort.run` returns after one failed bind. Every JVM with that environment binds at its start, although it waits 5 s before it offers to seed.

**Seen** in 2 of 2, control 0 of 2. With `--program`, 0 of 1.

**Test.** `faults/agent/early-probe-takes-the-metrics-port`, an expected failure.
