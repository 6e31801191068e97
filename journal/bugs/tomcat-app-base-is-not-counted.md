# Tomcat's `appBase`, and a context's folder, did not count

**Found by** a model tester.

**Showed as.** With another `appBase` than `webapps`, or a `docBase` that is a folder, every web application had one fingerprint.

**Cause.** `webapps` was taken for granted, and only archives were taken from contexts. Of two hosts' contexts with one name, only one was.

**Fix.** `TomcatContexts` reads each host's `appBase`, and takes `WEB-INF` of a folder outside those. A link on the way to any tree that settings name is checked for a swap, as those of options were.

**Cost.** Those files are read. An `appBase` that holds Tomcat's own folder [came later](tomcat-in-its-app-base-is-not-counted.md).

**Test.** `faults/fingerprint/tomcat-app-base-is-not-counted`, and `FingerprintTest`.
