# Shared code left out the checks of `Unsafe.allocateInstance`

**Found by** a model tester.

**Showed as.** If the object was not kept, an abstract class passed, and a new class's initializer never ran.

**Cause.** C2 makes the call an allocation, whose slow path has the checks. An allocation that is not used goes, and they with it.

**Fix.** A hook in `Corrections` looks at the call's argument before C2 replaces it. Unless that is a constant class which is initialized and can have instances, the call stays a call. No code is refused.

**Cost.** With any other class it is a call into the VM, in a seeder and in shared code. Lambdas and constant handles keep their allocation.

**What failed.** Refusing code with that call, but in a constant handle. That also refused the allocation of a constant class, on which `allocationFlag` in the lab's `Patches.java` relies.

**Tests.** `faults/claims/unused-allocation-skips-an-initializer`, and `faults/claims/constant-class-skips-its-checks` for an abstract class that is a constant.
