# `LD_PRELOAD` renamed a script's process

**Found by** a model tester.

**Showed as.** The process of a Java script with a `#!` line was called `java`, so `pgrep` did not find it by the script's name.

**Cause.** `execve` names a process after the file that it runs, and the launcher ran `java` itself.

**Fix.** The library tells the launcher which file was started. A plain start runs the script again. Otherwise the agent sets the process's name before `main`. Only the thread that runs `main` is still called `java`. The case failed before the fix.

**Cost.** Nothing for a start that is no script.

**Test.** `faults/launcher/preload-renames-a-scripts-process`.
