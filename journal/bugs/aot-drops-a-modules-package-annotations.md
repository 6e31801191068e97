# An AOT cache drops a module's package annotations

**Found by** a model tester.

**Showed as.** `Package.getAnnotation` gave null, and the seal and the version differed.

**Cause.** For a cached class of the module path, the JVM defines the package from the manifest, as on the class path.

**Fix.** With a module path, the cache holds only the JDK's classes and the graph of modules. Defining the packages first was rejected, since `getDefinedPackages` would show that.

**Cost.** Such a service loads its own classes from its jars. That was not timed. Two cases' controls now look for the JDK's classes in the cache. The case failed before the fix.

**Test.** `faults/aot/aot-drops-a-modules-package-annotations`.
