# Tomcat's settings in other places are not read

**Found by** a model tester.

**Shows as.** A context's file lies in a Host's `xmlBase`, or `server.xml` includes it as an entity. The application is not in the fingerprint, and all its releases are one build.

**Cause.** `TomcatContexts` reads only the text of `conf/server.xml`, and `conf/*/*/*.xml`. By reading, `start -config FILE` is missed as well.

**Fix.** No launcher's settings are read. A seeder gives up until `--code` names the place. See [the roots](../roots.md).

**Test.** `faults/fingerprint/tomcat-settings-elsewhere-are-not-read`, an expected failure.
