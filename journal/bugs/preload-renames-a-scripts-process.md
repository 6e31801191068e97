# `LD_PRELOAD` renames a script's process (open)

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Shows as.** The process of a Java script with a `#!` line is called `java`, and not by the script's name.

**Cause.** `execve` names a process after the file that it runs, and the launcher runs `java` itself.

**Left to try.** No fix was attempted. The launcher could pass the name on, for the agent to set before `main`.

**Test.** `faults/launcher/preload-renames-a-scripts-process`, an expected failure.
