# A checkout on PATH hung in its own build

**Found by** a model tester, at e0f0cbc.

**Showed as.** `java` waited for good after "building".

**Cause.** Maven found the stand-in, which waited for the build's lock.

**Fix.** Maven gets the real JDK first on its `PATH`. If the build fails, the service starts as plain `java`.

**Cost.** None measured.

**Test.** `faults/launcher/checkout-on-path-hangs-in-its-build`.
