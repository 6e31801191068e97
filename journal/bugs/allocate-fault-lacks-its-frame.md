# An exception from `Unsafe.allocateInstance` lacks its top frame (open)

**Found by** a model tester.

**Shows as.** A fresh instance's `InstantiationException` has no frame for the native method.

**Cause.** C2 makes the call an allocation in its caller, which throws from there.

**What failed.** The same as for [the checks that it leaves out](unused-allocation-skips-an-initializer.md).

**Test.** `faults/allocate-fault-lacks-its-frame`, which is expected to fail.
