# Classes that `META-INF/context.xml` adds did not count

**Found by** a model, as what [an earlier fix](tomcat-resources-are-not-counted.md) left.

**Showed as.** Two releases that differed in a folder of `PostResources` had one fingerprint. With `copyXML`, one release had two.

**Cause.** Only `server.xml` and each host's folder of contexts were read.

**Fix.** So is each application's own file, in its archive and its folder, and `conf/context.xml` and `context.xml.default`. The applications come first, so Tomcat's copy changes nothing.

**Cost.** Each web archive's index is read once more. Not timed.

**Test.** `faults/fingerprint/tomcat-own-context-is-not-counted`, and `FingerprintTest.resourcesOfAContext_count`.
