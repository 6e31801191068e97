# Fault in a native mapping crashes (open)

**Found by** a model.

**Shows as.** A fault in a file that native code has mapped crashes a fresh instance, where fresh plain java throws an InternalError.

**Test.** `faults/claims/fault-in-a-native-mapping-crashes`, an expected failure.
