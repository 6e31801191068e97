# An AOT cache dropped loader.path

**Found by** a model tester, at e0f0cbc.

**Showed as.** A Spring Boot jar of the `ZIP` layout ignored `loader.path` and `loader.main`.

**Cause.** Every Spring Boot jar was extracted, and the copy starts its class without the launcher that reads those.

**Fix.** The launcher [extracts nothing](aot-drops-boot-jars-class-path.md).

**Cost.** For the `ZIP` layout the cache holds only the JDK's and the launcher's classes.

**Test.** `faults/aot/aot-drops-loader-path`.
