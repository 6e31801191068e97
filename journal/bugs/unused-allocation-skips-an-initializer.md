# Shared code leaves out the checks of `Unsafe.allocateInstance` (open)

**Found by** a model tester.

**Shows as.** If the object is not kept, an abstract class passes, and a new class's initializer never runs.

**Cause.** C2 makes the call an allocation, whose slow path has the checks. An allocation that is not used goes, and they with it. Only constant classes are claimed.

**What failed.** A seeder refused code with that call, but in a constant handle, and kept C2 from inlining the method that has it. That passes this case and
[the one for the trace](allocate-fault-lacks-its-frame.md). But it also refuses the allocation of a constant class, which is safe, and on which `allocationFlag` in the lab's `Patches.java` relies. So it was taken back.

**What is left to try.** The same, with an exception for a class that is a constant at that call. The record does not say which constant a call got.

**Test.** `faults/unused-allocation-skips-an-initializer`, which is expected to fail.
