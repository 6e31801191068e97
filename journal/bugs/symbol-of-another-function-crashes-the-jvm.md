# A row that names another function of the same size crashes the JVM (open)

**Found by** a model, as what [the checks of the symbol table](changed-symbol-crashes-the-jvm.md) leave. Another wrote the case.

**Shows as.** SIGSEGV at the start, with a `libjvm.so` whose own table is damaged in just that way. Plain `java` runs.

**Cause.** The library has no checksum of that table, and its table for unwinding says only that some function of that size starts there.

**Not built.** A list of the digests of known JDKs would turn away each new update. To refuse two names for one address would refuse every JDK, since compilers fold equal functions. A digest in the fingerprint comes too late, as `heap.so` calls the JVM's functions before any Java runs.

**Test.** `faults/launcher/symbol-of-another-function-crashes-the-jvm`, an expected failure.
