# Shared code went on after a fault in a mapped file

**Found by** a model tester, on [the fix for such a fault's handler](mapped-fault-escapes-its-handler.md). e0f0cbc has it too.

**Showed as.** A fresh instance read a truncated mapped file, added what a register held to a total, and threw only when the method returned. Plain `java` throws at the read until it has compiled the method.

**Cause.** The VM skips the faulting instruction, and throws at the next safepoint poll.

**Fix.** Code that has inlined an access through a buffer, a segment or a library's `Unsafe` claims `NoMappedFile`. A hook discards it when the VM links the native method behind `FileChannel.map`.

**What failed.**

| Way | Result |
| --- | --- |
| Refusing all code with a direct buffer's access | It passed, but would keep every service's network code cold. |
| A safepoint poll after each access | It still went wrong, probably because C2 removes polls that it thinks needless. |
| Never inlining a direct buffer's accessors | It passed, but a sum of 1,024 numbers took 5,834 ns in place of 301. |

**Later.** That hook gave way to one that also sees [files that native code maps](fault-in-a-native-mapping-comes-late.md).

**Cost.** A service that maps a file compiles those methods for itself, even those that only reach the heap or other buffers. Other services pay for one hook and one claim.

**Test.** `faults/claims/mapped-fault-comes-after-later-stores`, which we saw fail without the fix. `first-mapping-meets-shared-code` has code that went in before the mapping.
