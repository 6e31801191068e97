# An AOT cache ignored `-XX:-RestrictContended`

**Found by** a model tester.

**Showed as.** Two `@Contended` fields lay 8 bytes apart, where plain `java` has 136.

**Cause.** Every `-XX` flag but a few counted as harmless, so the JVM that makes the file never got it.

**Fix.** The harmless flags are listed. Any other is part of the key, and is given to that JVM. One whose value is a text may be private, so the cluster carries no file for it. OpenTelemetry's agent counts as known only without extensions, as it does for the agent's early start.

**Cost.** A start whose unlisted flags differ from those of `prepare` does without the file.

**Test.** `faults/aot/aot-ignores-the-flags-for-contended-fields`.
