# Shared code goes on after a fault in a mapped file (open)

**Found by** a model tester, on [the fix for such a fault's handler](mapped-fault-escapes-its-handler.md). e0f0cbc has it too.

**Shows as.** A fresh instance reads a truncated mapped file, adds what a register held to a total, and throws only when the method returns. Plain `java` throws at the read until C2 has compiled the method.

**Cause.** The VM skips the faulting instruction, and throws at the next safepoint poll. The refusal sees only handlers within the same compile.

**What failed.** A seeder refused all code that has inlined a direct buffer's access. The case then passed, but it was not kept: such code cannot tell a mapped buffer from any other direct one, so it
would keep a service's network code cold. It also leaves out segments and `Unsafe`. Its cost on the samples was not measured.

**Left to try.** That refusal only in a seeder that has mapped a file, or a poll right after each access off the heap.

**Test.** `faults/claims/mapped-fault-comes-after-later-stores`, which is expected to fail.
