# Tomcat's `webapps-javaee` is not counted

**Found by** a model tester.

**Shows as.** Unchanged Tomcat 10 converts each archive in `webapps-javaee` into `webapps` as it starts. The first starts of two releases are one build, which lacks the application. A restart of either is another build than its first start.

**Cause.** `TomcatContexts.addHost` does not know `legacyAppBase`, and the fingerprint is taken before Tomcat has written the converted archive.

**Fix.** No launcher's settings are read. A seeder gives up until `--code` names the place. See [the roots](../roots.md).

**Test.** `faults/fingerprint/tomcat-legacy-app-base-is-not-counted`, an expected failure.
