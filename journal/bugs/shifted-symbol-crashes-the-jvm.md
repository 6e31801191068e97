# Shifted symbol crashes the jvm (open)

**Found by** a model.

**Shows as.** One changed bit in an address of the symbol file crashes the JVM if the address stays within its section. Plain java never reads that file.

**Test.** `faults/launcher/shifted-symbol-crashes-the-jvm`, an expected failure.
