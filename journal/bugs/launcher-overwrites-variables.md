# The service got the launcher's own variables

**Found by** a model tester, at e0f0cbc.

**Showed as.** `version=mine` arrived as `version=25.0.3`. `PWD`, `IFS` and `PPID` changed too.

**Cause.** A shell variable that came from the environment stays exported when a script assigns to it.

**Fix.** The service gets [the environment of the process's start](dotted-variables-are-dropped.md), and not the shell's.

**Cost.** See there.

**Test.** `faults/launcher/launcher-overwrites-variables` and `faults/launcher/launcher-starts-another-service`.
