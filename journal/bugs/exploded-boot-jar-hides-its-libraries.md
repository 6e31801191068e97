# The libraries of an unpacked Spring Boot jar did not count

**Found by** a model tester.

**Showed as.** Two releases that were started by `JarLauncher`, and differed in a jar of `BOOT-INF/lib`, had one fingerprint. Claims kept the answers right.

**Cause.** In a folder of the class path only classes count.

**Fix.** If the main class is one of Spring Boot's launchers, `BOOT-INF` and `WEB-INF` of each such folder count as trees.

**Cost.** Their classes are read twice.

**Test.** `faults/fingerprint/exploded-boot-jar-hides-its-libraries`.
