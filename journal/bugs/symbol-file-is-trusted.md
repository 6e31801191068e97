# A damaged symbol file crashed the JVM

**Found by** a model tester.

**Showed as.** SIGSEGV at the start, with one block of the table overwritten.

**Cause.** Offsets in the file were followed without a bound.

**Fix.** A file counts as none unless its table and its names lie within it, and each row's name within those. A changed address in an otherwise sound row is not noticed.

**Cost.** One pass over the table, each time that it is mapped.

**Test.** `faults/launcher/symbol-file-is-trusted`.
