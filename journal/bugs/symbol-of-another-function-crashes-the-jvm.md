# A row that named another function of the same size crashed the JVM

**Found by** a model, as what [the checks of the symbol table](changed-symbol-crashes-the-jvm.md) left. Another wrote the case.

**Showed as.** SIGSEGV at the start, with a `libjvm.so` whose own table was damaged in just that way. Plain `java` ran.

**Cause.** The library has no checksum of that table, and its table for unwinding said only that some function of that size starts there.

**Fix.** We had looked only at where the row had gone. But it also leaves its own function without a name. In five builds of JDK 21 and 25, each of the 40,845 to 52,857 functions in the table for unwinding has one, but for the linker's two blocks of stubs. So a nameless function among the others now counts as damage. A constructor or destructor has two names, which must agree.

| Not built | Why |
| --- | --- |
| A list of the digests of known JDKs | It would turn away each new update. |
| To refuse two names for one address | Compilers fold equal functions. |
| A digest in the fingerprint | `heap.so` calls the JVM's functions before any Java runs. |

**Left.** [A variable that moves into padding](symbol-in-padding-crashes-the-jvm.md), and two rows that trade their addresses.

**Cost.** One more pass over both tables, and 1 MB for its duration. [The journal of libraries](../vouching-for-libraries.md#what-it-costs) has the time of a start.

**Test.** `faults/launcher/symbol-of-another-function-crashes-the-jvm`, both of whose rows we saw fail without the fix.
