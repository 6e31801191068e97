# Some starts still lose the properties for jars that main sets (open)

**Found by** a model reviewer, on [the fix](jar-properties-set-in-main.md).

**Showed as.** Through `JDK_JAVA_OPTIONS`, `jdk.util.jar.version` from `main` has no effect. The launcher starts the agent the same way beside an archive of classes, a native agent or `-Xbootclasspath/a`.

**Cause.** There the agent is not on the boot path, so the JVM searches the class path for it.

**Why it stays.** An archive with the service's classes fits only the boot path that it was made with, and a variable cannot tell whether the command has one. So the boot path would cost such a service
its archive, or under `-Xshare:on` its start. Beside a native agent or another boot path it was not tried.

**Test.** `faults/jar-properties-lost-through-the-variable`, an expected failure.
