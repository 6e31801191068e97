# The JDK's path can take a command line past 4 KiB

**Found by** a model, as what [the fix for our options](added-word-breaks-a-restart.md) leaves.

**Shows as.** A script calls `java`, finds `bin/java` on `PATH`, and its line is short of 4 KiB by less than the length of the JDK's path. The service gets no `arguments()` from `ProcessHandle`.

**Cause.** The launcher starts the JDK by its whole path, where the script's line had only `java`.

**What failed.** Giving the JVM another first word: dash has no `exec -a`, and neither BusyBox's `env` nor GNU's on Debian has `-a`. A search of `PATH` would find the stand-in again.

**Fix.** [The compiled launcher](../compiled-launcher.md) keeps the first word of a command that it stands in for.

**Test.** `faults/launcher/path-of-java-breaks-a-restart`.
