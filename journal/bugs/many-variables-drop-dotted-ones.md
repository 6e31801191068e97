# With 7,500 variables, dotted ones were dropped

**Found by** a model tester, on the rewritten launcher.

**Showed as.** Beyond 7,340 variables the service lacked `spring.profiles.active`.

**Cause.** `env -S` takes all references in one argument, and Linux limits that to 128 KiB.

**Fix.** From 10,000 on, the references go into variables too, which a second `-S` expands. [The size of the environment](dotted-variables-in-a-huge-environment.md) still has a limit.

**Cost.** None.

**What failed.** A chain of `env` commands would put values on a command line.

**Test.** `faults/launcher/many-variables-drop-dotted-ones`.
