# An `appBase` that holds Tomcat's folder did not count

**Found by** a model, as what [an earlier fix](tomcat-app-base-is-not-counted.md) left.

**Showed as.** With `appBase="."`, every release had one fingerprint.

**Cause.** Such a folder was left out, since Tomcat generates classes below it.

**Fix.** Its applications count: each web archive, and each folder with a `WEB-INF`. `work` has none.

**Cost.** Those files are read. An application whose own folder holds Tomcat counts only if a context names it.

**Test.** `faults/fingerprint/tomcat-in-its-app-base-is-not-counted`.
