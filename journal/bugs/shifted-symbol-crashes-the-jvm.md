# Shifted symbol crashes the jvm

**Found by** a model.

**Shows as.** One changed bit in an address of the symbol file crashes the JVM if the address stays within its section. Plain java never reads that file.

**Test.** `faults/launcher/shifted-symbol-crashes-the-jvm`.

**Cause.** A separate symbol file was checked only by its build id and its structure.

**Fix.** Its CRC-32 must be the one in the library's `.gnu_debuglink`, or the JVM runs as plain `java` and says so. A start reads the whole file twice for that. A table inside `libjvm.so` has no checksum, and [is checked against the library](changed-symbol-crashes-the-jvm.md).
