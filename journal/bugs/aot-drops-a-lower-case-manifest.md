# An AOT cache dropped a manifest in lower case

**Found by** a model tester.

**Showed as.** `Package.getImplementationVersion` gave null for a cached class whose jar has `META-INF/manifest.mf`. Plain `java` gives the version.

**Cause.** `JarFile` finds a manifest in any case. The JVM that makes the archive seems to look only for the usual name.

**Fix.** No cache is made or fetched for such a jar.

**Cost.** `prepare --aot` fails for that service until the manifest is renamed.

**Test.** `faults/aot/aot-drops-a-lower-case-manifest`, which failed without the fix.
