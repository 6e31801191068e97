# A Spring Boot WAR that serves a JSP never seeds, though the guide says that no layout of Spring Boot needs an option (open)

**Found by** a model tester, at 642e7c48.

J51. Cold: the service is never seeded past its first page.

Trigger: a Spring Boot WAR with its embedded Tomcat, started by `-jar` with no roots declared, serves one JSP. The seeder publishes nothing more, and `await` fails. docs/service.md says that Spring Boot needs no option in any layout, and the same page in Tomcat's `webapps` needs none. The seeder's advice names a folder whose name is new at each start.

Cause: Spring Boot gives Tomcat a work folder in `java.io.tmpdir`, `tomcat.PORT.RANDOM/work`. `Packaging` sets a work folder aside only under Tomcat's own `Bootstrap`, so `Strays` takes the page's class for undeclared code.

3 of 3, control 0 of 3.

**Test.** `faults/fingerprint/boot-war-with-a-page-never-seeds`, an expected failure.
