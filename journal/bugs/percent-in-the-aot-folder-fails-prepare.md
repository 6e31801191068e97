# A percent sign in the folder failed `prepare`

**Found by** a model tester.

**Showed as.** `prepare` exited with 1. Laying the cache on the JDK's archive brought this.

**Cause.** The path was escaped for a JVM that takes it literally.

**Fix.** It is not escaped. The case failed before the fix.

**Cost.** None.

**Test.** `faults/aot/percent-in-the-aot-folder-fails-prepare`.
