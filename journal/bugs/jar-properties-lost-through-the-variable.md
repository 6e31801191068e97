# Some starts still lose the properties for jars that main sets

**Found by** a model reviewer, on [the fix](jar-properties-set-in-main.md).

**Shows as.** Through `JDK_JAVA_OPTIONS`, `jdk.util.jar.version` from `main` has no effect. The launcher had the same fault beside an archive of classes, which [is fixed](../starting-without-a-module.md) and tested by `bare-start-differs-or-stays-cold`.

**Cause.** There the agent is not on the boot path, so the JVM searches the class path for it. That initializes `JarFile` before our first instruction, and it keeps the properties in static finals.

**What failed.** We named `boot/agent.jar` in the variable, which cannot tell whether the command has an archive. With one, the JVM said `boot classpath is longer than expected` and ran without it, and under
`-Xshare:on` it did not start. That is worse. Beside a native agent or another boot path [it works](jar-properties-lost-beside-a-boot-path.md).

A trial agent then set `JarFile` back to the state before its initializer. With one thread, `main`'s property took effect. With five threads that first used the class together, the JVM died of SIGSEGV in 10 runs of 10, and plain `java` in none of 5. So that would pass the case and crash real services. We suspect the class's lock for its initializer, which the JVM drops after the first run.

**Left to try.** Where the variable names `heap.so` too, that library could define the agent's classes before the search. The case names only the jar, so there nothing of ours runs in time.

**Test.** `faults/launcher/jar-properties-lost-through-the-variable`.

**Fix.** Every JVM [starts through `start.so`](../one-way-in.md), which opens no jar. The case now tries `LD_PRELOAD` and an archive of classes.
