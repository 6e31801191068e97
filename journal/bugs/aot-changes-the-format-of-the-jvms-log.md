# An AOT cache changes the format of the JVM's log

**Found by** a model tester.

**Showed as.** A log from `JAVA_TOOL_OPTIONS` lost its times.

**Cause.** The launcher's two `-Xlog` options come later, and the last option for an output sets its decorators.

**Fix.** They repeat the decorators that the service's options ask for.

**Cost.** None. The case failed before the fix.

**Test.** `faults/aot/aot-changes-the-format-of-the-jvms-log`.
