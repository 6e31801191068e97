# bin/java on PATH changed the JDK

**Found by** a model tester, at e0f0cbc.

**Showed as.** A script's `java` became that of `JAVA_HOME`, and no longer the one on `PATH`.

**Cause.** The launcher preferred `JAVA_HOME` however it was called.

**Fix.** Where `bin/java` is first on `PATH`, and neither `JAVA_HOME` nor `JRE_HOME` led to it, it takes the next `java` there.

**Cost.** Whoever relied on `JAVA_HOME` there must put that JDK on `PATH`.

**Test.** `faults/launcher/stand-in-java-changes-the-jdk`.
