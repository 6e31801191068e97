# A variable's row that has moved into padding crashes the JVM (open)

**Found by** a model, as what [the checks of the symbol table](changed-symbol-crashes-the-jvm.md) leave. It then met one: in conda-forge's 21.0.10, one bit moves `MaxHeapSize` into 1,515 bytes that have no name.

**Shows as.** A crash or a wrong line at the start, with a `libjvm.so` whose own table is damaged in just that way. Plain `java` runs.

**Cause.** The library says only once where a variable lies.

**Tried.** [A function that moves leaves a nameless one behind](symbol-of-another-function-crashes-the-jvm.md), so we looked for the like. But sound tables have about 1,400 gaps between their variables, of up to 1,759 bytes, and a variable's old place looks like one of those. To find the instructions that address each variable would mean reading 17 MB of code at each start.

**Test.** `faults/launcher/symbol-in-padding-crashes-the-jvm`, an expected failure.
