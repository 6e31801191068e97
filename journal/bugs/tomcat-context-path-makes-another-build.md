# A context's path makes a restart another build

**Found by** a model tester.

**Shows as.** `server.xml` has `<Context path="${shop.path}" docBase="/elsewhere/shop.war"/>`, with `-Dshop.path=/shop`, or `path="/shop/"`. Tomcat unpacks the archive into `webapps/shop`. A restart is then another build.

**Cause.** `TomcatContexts.readServer` neither expands `path` nor drops its last slash, so it expects the unpacked copy in another folder, and counts the real one.

**Fix.** `--code` names the WAR, and the folder that it is unpacked to is no root. See [the roots](../roots.md).

**Test.** `faults/fingerprint/tomcat-context-path-makes-another-build`, an expected failure.
