# A variable hid an earlier source

**Found by** a model tester, in the fix for [a hidden variable](tomcat-own-properties-hide-a-variable.md).

**Showed as.** Two releases had one fingerprint if Tomcat was told to ask the system properties before the environment.

**Cause.** That fix put variables first, whatever the order of the sources.

**Fix.** It was taken back.

**Cost.** That bug is open again.

**Test.** `faults/fingerprint/tomcat-variable-hides-an-earlier-source`.
