# A later weaver saw the agent's classes, and stopped it

**Found by** a model tester.

**Showed as.** Beside a `-javaagent` that weaves every class outside the JDK, each instance ran as plain `java` after a `NoClassDefFoundError`.

**Cause.** The whole start waited for later agents, so their transformers saw the four classes that hide the others.

**Fix.** The hiding comes first, and only the rest waits.

**Cost.** A later weaver misses `IntUnaryOperator`.

**Test.** `faults/agent/later-weaver-stops-the-agent`.
