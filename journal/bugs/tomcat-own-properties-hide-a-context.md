# A property of `catalina.properties` hid a context

**Found by** a model tester.

**Showed as.** Tomcat makes each line of `conf/catalina.properties` a system property, which is a usual way to fill in `${...}` in its settings. With `docBase="${shop.home}"` from there, the application is not in the fingerprint, and all its releases are one build.

**Cause.** `Launch.expand` knew only the JVM's properties and the environment.

**Fix.** That file is read before Tomcat's other settings. Its values come before the JVM's, and may name others.

**Cost.** One more read of a small file. Not measured.

**Test.** `faults/fingerprint/tomcat-own-properties-hide-a-context`, and `FingerprintTest.tomcatsOwnProperties_fillInItsSettings`.
