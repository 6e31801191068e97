# A failed Array.newInstance lacked its top frame

**Found by** a model tester.

**Showed as.** The trace of an instance's first `NegativeArraySizeException` from `Array.newInstance` lacked `newArray`, as plain `java`'s does only in hot code.

**Cause.** C2 makes an allocation of that call, and the VM throws from the caller's frame.

**Fix.** A seeder takes the intrinsic's number off that method, so C2 calls it. If an agent's redefinition brings the number back, code that may use it is refused.

**Cost.** `Array.newInstance` is a call into the VM in shared code. `Arrays.copyOf` has an intrinsic of its own, and keeps it.

**Test.** `faults/claims/new-array-fault-lacks-its-frames`.
