# A Spring Boot WAR that served a JSP never seeded

**Found by** a model tester, at 642e7c48.

**Showed as.** A WAR with its embedded Tomcat, started by `-jar`, served one JSP. Its seeder published nothing more, and advised to declare a folder whose name is new at each start.

**Cause.** Spring Boot gives Tomcat a work folder in `java.io.tmpdir`. `Packaging` set such a folder aside only under Tomcat's own `Bootstrap`, so `Strays` took the page's class for undeclared code.

**Fix.** A class in `tomcat.*/work/Tomcat` that was written since the start counts as generated. It is not shared, as under Tomcat's own launcher.

**Left.** A service that sets `server.tomcat.basedir` needs `--not-code` for that folder, which its seeder names.

**Cost.** None.

**Test.** `faults/fingerprint/boot-war-with-a-page-never-seeds`, which failed before.
