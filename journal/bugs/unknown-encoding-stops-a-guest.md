# An unknown encoding stopped a guest's start

**Found by** a model reviewer, as a lead.

**Showed as.** `-Dstdout.encoding=unknown` ended `run` with a usage error. JDK 25's `java` prints in UTF-8.

**Cause.** The setting was checked like an option.

**Fix.** It falls back to UTF-8, as does `stderr.encoding`.

**Cost.** None.

**Test.** `faults/small/unknown-encoding-stops-a-guest`.
