# The agent's start broke every lambda beside an earlier agent

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** With an agent in `JAVA_TOOL_OPTIONS` whose transformer uses a lambda for classes of `java.lang.invoke`, `main` died of a `ClassCircularityError` at its first lambda.

**Cause.** `Instrumentation.redefineModule`, which opens the JDK's internals to us, uses a lambda, here the JVM's first. That loaded a class for making lambdas through the transformer,
whose own lambda needed the same class. The VM remembers such a failure for good.

**Fix.** The classes for `VarHandle`s, which we load anyway, now come before that call. So the transformer makes its lambda for a class that no lambda needs. Nothing is hidden from it.

**Cost.** None.

**Limits.** A transformer that uses a lambda for those very classes alone still fails, as it does under plain `java` at the service's first lambda. Our thread cannot be hidden yet, as that takes the same call.

**Test.** `faults/agent/earlier-agent-loses-all-lambdas`.
