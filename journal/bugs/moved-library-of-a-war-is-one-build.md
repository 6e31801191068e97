# A library that has moved within a web archive is one build

**Found by** a model tester.

**Shows as.** When a dependency's scope becomes `provided`, Spring Boot's plugin moves its jar to `WEB-INF/lib-provided`, where Tomcat does not load it. The service behaves differently, but both releases are one build.

**Cause.** `Jar.scan` counts the place of a class, but not that of a nested archive.

**Fix.** Each file counts with its relative path. See [the roots](../roots.md).

**Test.** `faults/fingerprint/moved-library-of-a-war-is-one-build`, an expected failure.
