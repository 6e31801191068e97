# The agent opened every jar before main

**Found by** a model tester, at e0f0cbc.

**Showed as.** A jar that `main` fetched was never found, and one that it updated ran stale. The agent's manifest showed among the service's resources.

**Cause.** The JVM appends an agent's jar to the class path and looks for its class there. That opens every jar, and drops the absent ones for good.

**Fix.** Before `main`, `ClassPath.rewind` closes what the search opened, queues the entries again, and takes the agent's jar off. It leaves alone a path that an earlier agent has searched, as that happens under plain `java` too.

**Cost.** Opening the JDK's internals to the agent now comes before `main`, and jars are opened twice. Not measured.

**What failed.** `Boot-Class-Path` serves [only some starts](jar-properties-set-in-main.md): an archive of classes wants the boot class path that it was made with.

**Test.** `faults/agent/agent-opens-all-jars-before-main` and `faults/launcher/launcher-starts-another-service`.
