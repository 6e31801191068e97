# An agent that is named by hand stops some JVMs

**Found by** a model tester, at e0f0cbc.

**Shows as.** With the agent in `JDK_JAVA_OPTIONS`, a JVM does not start if it writes an archive of classes, or if its system class loader takes no agents.

**Cause.** The JVM refuses both before any code in the agent's jar runs. [Two attempts](variable-stops-the-start.md) failed.

**Why no agent can pass the case.** The first refusal does not depend on the agent's file. On Temurin 25.0.3, `java -XX:ArchiveClassesAtExit=new.jsa` ends with "Error occurred during CDS dumping" also for `-javaagent:/absent.jar` and `-agentpath:/absent.so`, which do not exist. That leaves our file of options. The one option that lifts the refusal spoils the archive, and one that took the service's option back would lose the archive.

A native agent such as [`start.so`](../starting-without-a-module.md) does not ask the system class loader. But naming that would be another command, as `LD_PRELOAD` already is, and that avoids both refusals.

**Test.** `faults/launcher/named-agent-stops-the-start`.

**Fix.** Naming the agent by hand was [deleted](../one-way-in.md), and this case with it. `named-agent-changes-the-service` tests what is left.
