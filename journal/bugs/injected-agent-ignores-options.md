# An agent that is named in a variable ignores FLEETWARM_OPTIONS

**Found by** a model tester, at ad5bf258.

**Showed as.** A seeder that got the agent through `JDK_JAVA_OPTIONS` and its options through `FLEETWARM_OPTIONS` seeded nothing, and said nothing.

**Cause.** Only the launcher read that variable.

**Fix.** An agent that the launcher did not start reads it too (`InjectedOptions`). The variable then reaches the service's children, so `Ancestry` keeps them from seeding.

**Test.** `faults/launcher/injected-agent-ignores-options`.
