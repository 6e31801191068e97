# Properties for jars that main set were lost

**Found by** a model tester, at e0f0cbc.

**Showed as.** A service that starts from a folder set `jdk.util.jar.enableMultiRelease=false`, and still read a jar's versioned entry. `java.security.debug` and four more were lost too.

**Cause.** The JDK reads them when it opens its first jar. The JVM's search for the agent's class opened one, and the agent opened its own with `ZipFile`.

**Fix.** The launcher names `boot/agent.jar`, whose manifest puts the agent on the boot path, where the VM reads it in C. `ClassPath` takes it out of the boot loader's resources, and `EngineLoader`
reads our other classes by itself. With `-jar` or another Java agent the JDK opens a jar before `main` anyway, so those start as before. [Some starts](jar-properties-lost-through-the-variable.md) stay open.

**Cost.** The VM looks for each class of the service's in one more small jar. Not timed.

**Test.** `faults/agent/jar-properties-set-in-main`, and `faults/agent/jdk-properties-set-in-main` for each of the others, in a seeder and a warm instance.
