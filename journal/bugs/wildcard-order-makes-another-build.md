# With a wildcard on the class path, each copy of a folder was another build

**Found by** a model tester.

**Showed as.** With `-cp 'lib/*'`, instances started cold wherever the file system listed the jars in another order than the seeder's.

**Cause.** `java` expands the wildcard in the order of `readdir`, and the order of a class path counts.

**Fix.** `Wildcards` finds the wildcard on the command line, in its `@files`, `JDK_JAVA_OPTIONS` or `CLASSPATH`, and its jars count in the order of their names. If two of them hold one class, hosts may
load different ones, as under plain `java`; each entry claims the classes as they were loaded.

**Cost.** Those texts are read if two neighbours on the class path share a folder. Not timed.

**Test.** `faults/fingerprint/wildcard-order-makes-another-build`, and `FingerprintTest.classPath_isSortedOnlyWithinAWildcard`.
