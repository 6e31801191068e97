# An exception from `Unsafe.allocateInstance` lacked its top frame

**Found by** a model tester.

**Showed as.** A fresh instance's `InstantiationException` had no frame for the native method.

**Cause.** C2 makes the call an allocation in its caller, which throws from there.

**Fix.** The same as for [the checks that it left out](unused-allocation-skips-an-initializer.md), which has the cost.

**Test.** `faults/claims/allocate-fault-lacks-its-frame`.
