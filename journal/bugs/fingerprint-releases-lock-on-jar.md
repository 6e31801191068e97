# The fingerprint released a service's lock on its jar

**Found by** a model tester, at e0f0cbc.

**Showed as.** A second copy started beside one that had locked its own jar.

**Cause.** A process loses its POSIX locks on a file when it closes any descriptor of it.

**Fix.** All reading of the service's files goes through `CodeFile`. It asks the kernel for locks before it closes, and keeps a locked file open for good. A lock could still come between those two calls, so the first eight jars of the launch are never closed. [A later fix](fingerprint-can-release-a-lock.md) closed that moment for all files.

**Cost.** Up to eight more descriptors, and one for each locked file.

**Test.** `faults/fingerprint/fingerprint-releases-lock-on-jar`.
