# A fault in a mapped file crashed a fresh instance

**Found by** a model, while it tested [the fix for late faults](mapped-fault-comes-after-later-stores.md).

**Showed as.** An instance with shared code for direct buffers mapped a file and cut it short. The JVM died in `Assembler::locate_operand`, where plain `java` threw `InternalError`.

**Cause.** To go on after a fault in compiled code, the VM must find the instruction's end. It does not know every instruction that C2 emits.

**Fix.** The first mapping discards such code.

**Cost.** That entry has it.

**Test.** `faults/claims/first-mapping-meets-shared-code`, which we saw fail without the fix.
