# The doctor, and the changed case of the added heap

A model that had not written them ran `fleetwarm doctor` in ten ways, and read `SymbolFile`, `CallSites` and the change to `faults/agent/added-heap-is-hidden`. It did not try ZGC or a stripped JDK.

- The doctor refuses `-Xint`, `-Xbatch`, ZGC and an absent jar with the right reason. It runs no initializer of the service's, and makes no folder for `--aot`.
- It says yes for a main class that does not exist, and for a jar that names none, though neither starts.
- It runs other agents' `premain`. If one exits with 70, the doctor exits with 0 and prints nothing.
- The changed case is as strict about the limit. It no longer covers a serial heap that starts small, where plain `java` itself holds either of two amounts.
- Reading found no fault in `SymbolFile` or `CallSites`. The first trusts the offsets in a file that has the right build id.
