# A fault in a mapped file escaped its handler

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** A read of a truncated mapped file inside `catch (InternalError e)` ended a fresh instance. Plain `java` catches it until C2 has compiled the method.

**Cause.** On SIGBUS in compiled code the VM skips the instruction, and throws at the next safepoint poll. C2 had inlined the read, so that was the method's return.

**Fix.** A seeder refuses code that reaches memory as `Unsafe` does and has a handler for `InternalError` or `VirtualMachineError`. The read itself may be shared: its return is inside the handler.

**Cost.** Such methods are left to each JVM.

**Left.** [Broader handlers](mapped-fault-escapes-a-broad-handler.md), and [those in a caller](mapped-fault-comes-after-later-stores.md).

**Test.** `faults/claims/mapped-fault-escapes-its-handler`.
