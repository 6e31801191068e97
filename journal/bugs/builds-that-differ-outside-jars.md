# Builds that differed outside their classes had one fingerprint

**Found by** a model reviewer, at e0f0cbc.

**Showed as.** Two programs under `java Main.java` had one fingerprint, as had two jars that differed only in `Multi-Release`. `Loader-Path`, `loader.properties` and Tomcat's `shared.loader` did not count, nor did a service's own folder of plugins.

**Cause.** The fingerprint knew only some places of code, and classes from all others travelled all the same.

**Fix.** `Layouts` adds the sources and those three settings, and `Jar` the names of versioned classes. Whatever is still missed no longer travels: see [generated-class-in-a-file-is-published](generated-class-in-a-file-is-published.md). Two such services still share the entries of the code that they have in common.

**Cost.** None beyond that rule's.

**Test.** `FingerprintTest`.
