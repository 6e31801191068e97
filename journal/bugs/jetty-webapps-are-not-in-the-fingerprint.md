# Jetty's web applications did not count

**Found by** a model tester, at e0f0cbc.

**Showed as.** Two bases with different WARs had one fingerprint.

**Cause.** `start.jar` sets `jetty.base` by itself, after the agent has taken the properties.

**Fix.** `Layouts` knows Jetty's main class, and takes its base and home as `start.jar` does: from an argument, a property, or else the current folder and its own.

**Cost.** The indexes of the jars in Jetty's `lib` are read. Not measured.

**Test.** `faults/fingerprint/jetty-webapps-are-not-in-the-fingerprint`.
