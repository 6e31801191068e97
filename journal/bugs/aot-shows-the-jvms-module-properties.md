# An AOT cache shows the JVM's properties for modules

**Found by** a model tester.

**Showed as.** `System.getProperties()` had `jdk.module.addopens.0`.

**Cause.** The JDK removes those as it builds the boot layer, which a start from the cache does not do.

**Fix.** `AddedOptions` removes them before `main`.

**Cost.** None. The case failed before the fix.

**Test.** `faults/aot/aot-shows-the-jvms-module-properties`.
