# A fault in a file that native code had mapped crashed an instance

**Found by** a model.

**Showed as.** A fresh instance died in the JVM's signal handler, where fresh plain `java` threw an `InternalError`.

**Cause.** The VM [cannot skip every instruction of C2's](first-mapping-meets-shared-code.md), and no hook saw a mapping that native code made.

**Fix** and **cost.** As for [the late fault](fault-in-a-native-mapping-comes-late.md).

**Test.** `faults/claims/fault-in-a-native-mapping-crashes`, which we saw fail without the fix.
