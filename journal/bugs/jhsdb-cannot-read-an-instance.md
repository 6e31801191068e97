# Once a node has answered, the JDK's jhsdb cannot attach to an instance, so nobody can get the threads or the heap of one that hangs (open)

**Found by** a model tester, at 160ad050.

No promise names it; docs/guarantees.md, "What a service can notice of the agent", omits it. Severity: an operator's tool crashes. `jhsdb jstack --pid`, the JDK's tool for a JVM that no longer answers `jcmd`, throws `UnalignedAddressException` (JDK 25) or `UnmappedAddressException` (JDK 21) on any instance that a node has answered. The service runs on.

Cause: `machine/SymbolFile` maps all of `libjvm.so` a second time, from offset 0, and keeps that mapping. It lies below the loaded library in `/proc/PID/maps`, so `jhsdb` evidently takes it for the library's base. With the cache away the mapping is absent, and `jhsdb` works.

It showed in 4 of 4 tries (three on JDK 25, one on 21); control 0 of 1, plain `java` 0 of 3.

**Test.** `faults/agent/jhsdb-cannot-read-an-instance`, an expected failure.
