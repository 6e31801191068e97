# Tomcat's `webapps-javaee` is not counted (open)

**Found by** a model tester.

**Shows as.** Unchanged Tomcat 10 converts each archive in `webapps-javaee` into `webapps` as it starts. The first starts of two releases are one build, which lacks the application. A restart of either is another build than its first start.

**Cause.** `TomcatContexts.addHost` does not know `legacyAppBase`, and the fingerprint is taken before Tomcat has written the converted archive.

**Left to try.** Counting its archives in place of what Tomcat converts them into. Converted classes can have other bytes than the archive's, so a seeder would still have to cover them. And Tomcat converts only an archive that is newer than its copy, so the copy may be another release's. No fix was attempted.

**Test.** `faults/fingerprint/tomcat-legacy-app-base-is-not-counted`, an expected failure.
