# A property of `catalina.properties` hides a context (open)

**Found by** a model tester.

**Shows as.** Tomcat makes each line of `conf/catalina.properties` a system property, which is a usual way to fill in `${...}` in its settings. With `docBase="${shop.home}"` from there, the application is not in the fingerprint, and all its releases are one build.

**Cause.** `Launch.expand` knows only the JVM's properties and the environment. `appBase`, `base` and `workDir` go through it too.

**Left to try.** Reading that file before Tomcat's other settings. No fix was attempted.

**Test.** `faults/tomcat-own-properties-hide-a-context`, an expected failure.
