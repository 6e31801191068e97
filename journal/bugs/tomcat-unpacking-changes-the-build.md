# A WAR that a context file names gave one build several fingerprints

**Found by** a model tester.

**Showed as.** A first start, a restart and a start with a late cache had three fingerprints.

**Cause.** Tomcat unpacks such a WAR into `webapps`, and the folder was known for a copy only if the WAR lay beside it.

**Fix.** `TomcatContexts` reads each `docBase` from the context files and `server.xml`. The WAR counts, with no `--code`, and its folder only where it differs.

**Cost.** Those files are read with the rest. Not measured.

**Test.** `faults/fingerprint/tomcat-unpacking-changes-the-build`, and `FingerprintTest`.
