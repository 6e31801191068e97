# A full log disk stopped the start

**Found by** a model tester, at e0f0cbc.

**Showed as.** No JVM, if the launcher had a line to say and standard error was full or closed.

**Cause.** `printf` ran under `set -e`.

**Fix.** `say` survives any failure. All checks run in a shell of their own, and whatever ends that one ends in plain `java`.

**Cost.** None measured.

**Test.** `faults/launcher/full-log-disk-stops-the-start`.
