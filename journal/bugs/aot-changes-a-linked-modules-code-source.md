# An AOT cache changes a linked module's code source

**Found by** a model tester.

**Showed as.** A service missed the settings beside its jar.

**Cause.** A cached class names a link's target as its source.

**Fix.** With a module path, the cache holds only the JDK's classes and the graph of modules.

**Cost.** See [its twin](aot-drops-a-modules-package-annotations.md). The case failed before the fix.

**Test.** `faults/aot/aot-changes-a-linked-modules-code-source`.
