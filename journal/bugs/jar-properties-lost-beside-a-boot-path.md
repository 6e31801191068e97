# Properties for jars were lost beside a native agent or a boot path

**Found by** a model reviewer, on [an earlier fix](jar-properties-set-in-main.md).

**Showed as.** With `-Xbootclasspath/a` or `-agentlib:jdwp`, `jdk.util.jar.version` from `main` had no effect.

**Cause.** There the launcher kept the agent off the boot path, so the JVM searched the class path for it.

**Fix.** It goes on the boot path there too. `ClassPath` takes only our jar out of the boot loader's resources, and leaves the service's list as the JDK made it.

**Cost.** As in the earlier fix.

**Test.** `faults/agent/jar-properties-lost-beside-a-boot-path`.
