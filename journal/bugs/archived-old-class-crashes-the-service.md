# On JDK 21, a service whose archive has classes compiled for Java 5 crashes in the VM once a node has answered. Run it with that JDK (open)

**Found by** a model tester, at 160ad050.

**Promises:** B1, B9, J1, J54, J57. **Severity:** crash (SIGSEGV), on JDK 21 only.

**Trigger.** `-XX:SharedArchiveFile`, as docs/aot.md advises for JDK 21, and a library with class files older than version 50. A superclass is loaded but not linked before a node answers, and its subclass afterwards. No shared code is needed. Stock Groovy 4.0.28 crashes so in its boot, as a seeder too.

**Cause.** `install/Reliances.discarder` raises `JvmtiExport::_redefinition_count`, and `CompiledStores.watch` runs it in every JVM that reaches a node. From then on `InstanceKlass::restore_unshareable_info` rebuilds each archived class's vtable from its superclass's. That is still empty for an old class. JDK 25 passes. Plain `java` never gets there unless an agent redefines a class.

**Seen:** 8 of 8 starts crashed, and Groovy 2 of 2. Controls with no cache or no archive: 0 of 8.

**Test.** `faults/agent/archived-old-class-crashes-the-service`, an expected failure.
