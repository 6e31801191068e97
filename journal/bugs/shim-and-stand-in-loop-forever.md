# A shim and `bin/java` started each other for ever

**Found by** a model tester.

**Showed as.** With `bin/java` before a version manager's shim on `PATH`, no service started and nothing was said.

**Cause.** The shim fell back on the first other `java`, which was ours.

**Fix.** The launcher first runs a shim with `-fullversion` and a variable that names it. A launcher that would start that shim again says so, and the first one goes on along `PATH`. The service never gets the variable.

**Cost.** One more run of a shim, which starts no JVM.

**Test.** `faults/launcher/shim-and-stand-in-loop-forever`.
