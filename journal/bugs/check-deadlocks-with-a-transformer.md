# A check deadlocked with the service's transformer

**Found by** a model tester, at e0f0cbc.

**Showed as.** A service with one thread never started, and SIGTERM did not end it.

**Cause.** A check loaded a class of the JDK, which ran the transformer on the gate's thread. That waited for a lock of `main`'s, while `main` waited for the class.

**Fix.** [Beside another agent a check loads no class](check-loads-jdk-class-before-its-weaver.md), and [our own class loading keeps clear of transformers](agent-start-deadlocks-with-a-transformer.md).

**Test.** `faults/agent/check-deadlocks-with-a-transformer`.
