# A library could not join its thread after a seeder's exit

**Found by** a model tester, in the fix that bars threads from attaching to an ended seeder (437bf7a7).

**Showed as.** A library's destructor waited for a thread that had tried to attach meanwhile. The halt hung for 60 s, and the library never flushed. Plain `java` flushed, and ended at once.

**Cause.** `Attachments` kept such a thread waiting for good.

**Fix.** The thread is refused with `JNI_ERR` a second after the JVM has halted. To let it in would run the service's code after its end. To refuse it at once would crash a library that does not check, where the process would otherwise just have ended.

**Cost.** Such a halt takes a second more.

**Test.** `faults/seeder/library-cannot-join-its-thread-after-a-seeders-exit`, which failed before.
