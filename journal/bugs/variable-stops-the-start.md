# Through JDK_JAVA_OPTIONS, some services do not start

**Found by** a model tester, at e0f0cbc.

**Showed as.** With the agent named in the variable, the JVM stops if it is to write an archive of classes, or if its system class loader takes no agents.

**Cause.** The JVM refuses a Java agent in both cases, before any code of ours runs. The launcher checks for them, and a variable cannot.

**What failed.** On Temurin 25.0.3:

- `-XX:+AllowArchivingWithJavaAgent` lets the run go on, but a later JVM without that flag refuses the archive, and stops under `-Xshare:on`.
- With the agent's jar on the boot class path, the JVM still asks the system class loader to take it, and stops.

No other option bears on either. In OpenJDK's source the first refusal (`check_cds_dump`) asks only for that flag, and the second (`eventHandlerVMInit`) for nothing.
Taking back the service's own option would change what it does.

An agent in C would be free of the second refusal, and the JVM refuses that too when it writes an archive.

**Fix.** The variable for an unchanged command is now `LD_PRELOAD`, which [leads to the launcher](../compiled-launcher.md#a-variable-for-an-unchanged-command) and its checks. The case uses that. An agent that is named by hand still stops such a JVM, as an empty one does: `JDK_JAVA_OPTIONS=-javaagent:empty.jar java -XX:ArchiveClassesAtExit=new.jsa -jar app.jar` ends with 1. `named-agent-stops-the-start` keeps that open.

**Test.** `faults/launcher/variable-stops-the-start`.
