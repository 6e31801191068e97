# Loading a descriptor's classes ended an instance that lacked memory

**Found by** a model tester, at bd44d952. No release had it.

**Showed as.** With `-XX:+ExitOnOutOfMemoryError` on JDK 25, an instance exited with status 3 where plain `java` lived on. Its loader had run out of heap over a class that only a hot method's descriptor names.

**Cause.** In a request to C2, JDK 25 reports no failed allocation, and drops the error. We [load those classes in that request's place](../trusted-classes.md), and only dropped the error.

**Fix.** `DescriptorClasses` marks the thread as the JVM does. JDK 21 sets no such mark, so neither do we there.

**Test.** `DescriptorClassesTest`.
