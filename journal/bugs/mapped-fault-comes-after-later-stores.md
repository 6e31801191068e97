# Shared code goes on after a fault in a mapped file (open)

**Found by** a model tester, on [the fix for such a fault's handler](mapped-fault-escapes-its-handler.md). e0f0cbc has it too.

**Shows as.** A fresh instance reads a truncated mapped file, adds what a register held to a total, and throws only when the method returns. Plain `java` throws at the read until C2 has compiled the method.

**Cause.** The VM skips the faulting instruction, and throws at the next safepoint poll. The refusal sees only handlers within the same compile.

**What failed.** A seeder refused all code that has inlined a direct buffer's access. The case then passed, but it was not kept: such code cannot tell a mapped buffer from any other direct one, so it
would keep a service's network code cold. It also leaves out segments and `Unsafe`. Its cost on the samples was not measured.

We tried two more ways on this case, on [the one with a broad handler](mapped-fault-escapes-a-broad-handler.md), and on a form that reads in a loop.

| Way | Result |
| --- | --- |
| [A poll after each access](../patches/poll-after-a-raw-access.patch) | All three still went wrong. C2 removes polls that it thinks needless, which is the likely cause. We did not look at the code. |
| A direct buffer's `getInt` is never inlined, by a compile command | All three passed, as the accessor's return throws in time. But under plain `java` with that command, a sum of 1,024 numbers took 5,834 ns in place of 301. Every service with direct buffers would pay that, and segments and `Unsafe` are still left out. |

**Left to try.** Such calls only in a seeder that has mapped a file. Other seeders' code would then need a claim that the instance has mapped none, and a tripwire for it.

**Test.** `faults/claims/mapped-fault-comes-after-later-stores`, which is expected to fail.
