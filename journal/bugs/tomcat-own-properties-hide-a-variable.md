# `catalina.properties` hid a variable

**Found by** a model tester. It came with the fix that [reads that file](tomcat-own-properties-hide-a-context.md).

**Showed as.** Two releases had one fingerprint if a variable named a context's `docBase`, and that file had a default for it.

**Cause.** The file's values came before all others. Tomcat asks its `EnvironmentPropertySource` first, and with `-Dcatalina.config` it reads another file.

**Fix.** Variables come first if that source is named. With `-Dcatalina.config` only the JVM's properties and the environment fill in settings.

**Cost.** None.

**Test.** `faults/tomcat-own-properties-hide-a-variable`.
