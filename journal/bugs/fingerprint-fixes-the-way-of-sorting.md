# The fingerprint fixed the service's way of sorting

**Found by** a model, in [the walk of the agent's call graph](lost-race-starts-a-jdk-class.md).

**Showed as.** With `-cp 'lib/*'`, a service that set `java.util.Arrays.useLegacyMergeSort` in `main` got another order than under plain `java`.

**Cause.** The fingerprint sorted a wildcard's jars with the JDK's sort, which reads that property once. It sorted Tomcat's folders so too.

**Fix.** `ByPath` sorts both by insertion.

**Cost.** None was measured.

**Test.** `faults/fingerprint/fingerprint-fixes-the-way-of-sorting`, for the wildcard.
