# The launcher's options took a command line past what `ProcessHandle` reads

**Found by** a model tester.

**Showed as.** A service whose command line had about 4,000 bytes got no `arguments()` from `ProcessHandle`, and so could not restart itself.

**Cause.** The JDK gives them only for a line of up to 4 KiB, and the launcher's options add some 250 bytes.

**Fix.** If only our options would take the line past that, the service runs as plain `java`, after one line. [The JDK's path](path-of-java-breaks-a-restart.md) can still do so, and so can our options
if [only the agent can hand on a variable](long-command-renames-dotted-variables.md).

**Cost.** Such a service gets no shared code until some of its options move into an `@file`. A longer line is not affected.

**What failed.** Writing over the line: the kernel gives its whole length, zeros included. `prctl(PR_SET_MM_MAP)` was not built: it also sets the end of the C heap, which another thread may be moving.

**Test.** `faults/launcher/added-word-breaks-a-restart`. Its other half was [a bracket](bracket-breaks-a-restart.md).
