# A changed bit in the library's own symbol table crashed the JVM

**Found by** a model, as what [the checksum of a separate symbol file](shifted-symbol-crashes-the-jvm.md) left open.

**Showed as.** With one address in `libjvm.so`'s table 4 KB off, the JVM crashed for four of five symbols. Plain `java` never reads that table.

**Cause.** The table has no checksum, and we checked only that each address lies in its section.

**Fix.** The library says the same things twice.

- A function that we look up must be in `.eh_frame_hdr`, with the same address and size. That held for every C++ function in five builds of JDK 21 and 25. Only 16 to 20 others differ, none of which we use.
- No two variables may overlap. They fill 97 to 99% of the writable sections, and none overlapped in seven builds.

Otherwise the JVM runs as plain `java`, and says why. To hash the table into the fingerprint would not do, since the agent sets its hooks before it has any entry.

**Cost.** One more pass over the table in `heap.so`, and one on the agent's thread. [The list of our changes](../what-we-change.md#what-the-fixes-cost) has the time of a start.

**What remains.** [A variable that moves into the 3% of padding](symbol-in-padding-crashes-the-jvm.md) and a constant in `.rodata` still pass. So did [a function that moves onto another of the same size](symbol-of-another-function-crashes-the-jvm.md).

**Test.** `faults/launcher/changed-symbol-crashes-the-jvm`.
