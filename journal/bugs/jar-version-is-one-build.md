# Two versions of a multi-release jar were one build

**Found by** a model tester, at 5a990681.

**Showed as.** With `-Djdk.util.jar.version=11` and without it, one jar ran different classes under one fingerprint.

**Cause.** No `-D` setting counted, though this one chooses classes.

**Fix.** It counts where it is given, and so does `jdk.util.jar.enableMultiRelease`. A value that `main` sets is not seen; the claims still compare the loaded bytes.

**Cost.** JVMs that differ in those settings seed apart, even if they have no such jar.

**Test.** `faults/fingerprint/jar-version-is-one-build`.
