# The key of an AOT cache covered other jars than the JVM read

**Found by** a model tester, at e0f0cbc.

**Showed as.** Stale classes after `-jar -Dx app.jar`, `-Djava.class.path`, `-Xbootclasspath/a` or a linked jar in a manifest.

**Cause.** The launcher knew only the usual ways to name code, and took all else for harmless.

**Fix.** It finds the jar as `java` does. Every option that is not known to be harmless is part of the key, and those that name more code rule the cache out. `AotSources` follows links only where the JVM does. The key sums whole files.

**Cost.** Each start reads the cache and all jars once.

**Test.** `faults/aot/aot-key-covers-other-jars`.
