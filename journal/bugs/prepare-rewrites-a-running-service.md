# prepare rewrote the jar of a running service

**Found by** a model tester, at e0f0cbc.

**Showed as.** `NoClassDefFoundError` in the old release, once `prepare --aot` had run for the new one.

**Cause.** The extraction overwrote the very jars that the JVM had open.

**Fix.** The launcher [extracts nothing](aot-drops-boot-jars-class-path.md), and a cache is deleted before another is written.

**Cost.** None measured.

**Test.** `faults/aot/prepare-rewrites-a-running-service`.
