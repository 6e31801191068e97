# Some starts still lose the properties for jars that main sets (open)

**Found by** a model reviewer, on [the fix](jar-properties-set-in-main.md).

**Shows as.** Through `JDK_JAVA_OPTIONS`, `jdk.util.jar.version` from `main` has no effect. The launcher starts the agent the same way beside an archive of classes.

**Cause.** There the agent is not on the boot path, so the JVM searches the class path for it. That initializes `JarFile` before our first instruction, and it keeps the properties in static finals.

**What failed.** We named `boot/agent.jar` in the variable, which cannot tell whether the command has an archive. With one, the JVM said `boot classpath is longer than expected` and ran without it, and under
`-Xshare:on` it did not start. That is worse. Beside a native agent or another boot path [it works](jar-properties-lost-beside-a-boot-path.md).

**Left to try.** Having the VM initialize `JarFile` and its helpers a second time. Compiled code and open jars would keep the first values, so it is not known to be safe.

**Test.** `faults/launcher/jar-properties-lost-through-the-variable`, an expected failure.
