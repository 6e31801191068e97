# Two releases of a Spring Boot service that differ in the order of their libraries run other classes, but are one build

**Found by** a model tester, at 642e7c48.

B2, B10, J42, J51. Two builds are taken for one.

Trigger: two releases of a Spring Boot service, with no name or the same one, whose `pom.xml` lists two libraries in another order. Both libraries have a class of one name, as `commons-logging` and `spring-jcl` do, so the releases run other classes. As a jar and unzipped they have one fingerprint, and the second installed 124 to 206 of the first's entries. Its output showed its own class. Extracted by Spring Boot's tools, the same releases are two builds.

Cause: Spring Boot takes its class path from the order of the jar's entries, or from `BOOT-INF/classpath.idx`. `Archive.ofCode` and `Tree` add nested jars as a set, and the index counts as a resource. docs/builds.md says that the order of a jar's files does not count, but also that the order of roots does, and here the one is the other. By reading, the same goes for Quarkus's `quarkus-application.dat`.

3 of 3, control 0 of 3.

**Fix.** In a jar with a `Start-Class`, the order of the nested archives counts. In an unzipped one `classpath.idx` is a root, and so is Quarkus's `quarkus-application.dat`. No case has two releases of Quarkus that differ only in that file.

**Cost.** Two such jars with their libraries in another order are two builds, even if no class is in two of them.

**Test.** `faults/fingerprint/order-of-boot-libraries-is-one-build`, which failed while it was open.
