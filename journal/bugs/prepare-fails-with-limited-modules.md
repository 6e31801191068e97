# `prepare` fails late with limited modules

**Found by** a model tester.

**Showed as.** It ran the service, and then failed with the JVM's error.

**Cause.** The JVM makes no cache with `--limit-modules`, which the launcher did not know.

**Fix.** That option is refused first, by name. The manual had wrongly offered `--aot` for it.

**Cost.** None. The case failed before the fix.

**Test.** `faults/aot/prepare-fails-with-limited-modules`.
