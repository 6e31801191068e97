# A library that has moved within a web archive is one build (open)

**Found by** a model tester.

**Shows as.** When a dependency's scope becomes `provided`, Spring Boot's plugin moves its jar to `WEB-INF/lib-provided`, where Tomcat does not load it. The service behaves differently, but both releases are one build.

**Cause.** `Jar.scan` counts the place of a class, but not that of a nested archive.

**Left to try.** Counting the folder of a nested archive. No fix was attempted.

**Test.** `faults/fingerprint/moved-library-of-a-war-is-one-build`, an expected failure.
