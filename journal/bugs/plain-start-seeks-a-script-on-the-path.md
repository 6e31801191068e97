# A plain start sought a script on the path

**Found by** a model tester.

**Showed as.** A script that was started by its bare name did not start, or a namesake on `PATH` ran.

**Cause.** [The fix for a script's name](preload-renames-a-scripts-process.md) ran it again with `execvp`.

**Fix.** It uses `execv`, and runs `java` itself if that fails. The case failed before the fix.

**Cost.** None.

**Test.** `faults/launcher/plain-start-seeks-a-script-on-the-path`.
