# An archived class of an old version crashed the service on JDK 21

**Found by** a model tester, at 160ad050.

**Showed as.** With `-XX:SharedArchiveFile` and a library compiled for Java 5, the JVM crashed in 8 of 8 starts once a node had answered. Stock Groovy 4.0.28 crashed so in its boot.

**Cause.** Each of our discards raised `JvmtiExport::_redefinition_count`, to outdate our views and to fail the compiles under way. `InstanceKlass::restore_unshareable_info` reads that count too. It then rebuilds each archived class's vtable from its superclass's, which is still empty for an old class.

**Fix.** The JVM's count is only read. Discards have their own, and our views go by the sum. `install/OvertakenCompiles` hooks a compile's last check, and fails each thread's first compile after a discard if that was asked for before it.

To raise the count for a moment would leave a race with class loading. To wait for the compiles under way would delay the first install by as long as C2 takes.

**A mistake on the way.** The hook first read the compile's number from the wrong argument, so it failed the first compile of every new compiler thread. A seeder then lacked a hot method in 13 of 40 runs at a low priority on 20 crowded cores, and in none of 24 on three cores. With the right argument it lacked none in 16 crowded runs, and two compiles in each run were failed.

**Cost.** One more hook.

**Test.** `faults/agent/archived-old-class-crashes-the-service`, on JDK 21. We did not run Groovy again.
