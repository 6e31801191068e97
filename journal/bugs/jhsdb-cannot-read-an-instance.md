# jhsdb could not read an instance

**Found by** a model tester, at 160ad050.

**Showed as.** Once a node had answered, `jhsdb jstack --pid` threw on JDK 25 and 21.

**Cause.** We keep `libjvm.so` mapped a second time, for its symbol table. That mapping lay below the library, and `jhsdb` takes a file's lowest mapping for its start.

**Fix.** `machine/Symbols` keeps only the part from the table on, and moves it above the library. A copy would take 5 MB that the kernel cannot take back. To map the file for each lookup would fail once the JDK is replaced on disk.

**Cost.** None. The lower mapping still exists for the milliseconds in which the table is checked.

**Test.** `faults/agent/jhsdb-cannot-read-an-instance`. conda-forge's `jhsdb` of JDK 21 cannot read the threads of plain `java` either, so there the case asks for the flags.
