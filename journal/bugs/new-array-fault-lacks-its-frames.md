# A failed Array.newInstance lacks its top frame (open)

**Found by** a model tester.

**Shows as.** The trace of an instance's first `NegativeArraySizeException` from `Array.newInstance` lacks `newArray`, as plain `java`'s does only in hot code.

**Cause.** C2 makes an allocation of that call, and the VM throws from the caller's frame.

**What stood in the way.** [The cure for copies](copy-fault-lacks-its-frames.md) does not fit, as every allocation of an array calls the same entry of the VM's. Refusing all code with this intrinsic would
take much that copies a typed array. Neither was tried.

**Test.** `faults/new-array-fault-lacks-its-frames`, which is expected to fail.
