# An AOT cache ignored options that choose classes

**Found by** a model tester, at e0f0cbc.

**Showed as.** The training run's classes ran despite `-Xbootclasspath/a` or `-Djdk.util.jar.version`.

**Cause.** The key held no options, and the JDK compares none of these.

**Fix.** [Every option that is not known to be harmless](aot-key-covers-other-jars.md) is in the key.

**Cost.** None measured.

**Test.** `faults/aot/aot-ignores-options-that-choose-classes`.
