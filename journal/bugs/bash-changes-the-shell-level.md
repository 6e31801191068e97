# Under bash and without GNU's env, a service got another `SHLVL`

**Found by** a model.

**Showed as.** `SHLVL=0` where it was not set, and 8 for 9.

**Cause.** There the launcher exports the variables itself, and the `exec` of bash then lowers that one.

**Fix.** A number is raised first. An absent variable becomes an array, which bash does not export, and any other value is made read-only.

**Cost.** For a value that is no number under 1,000, bash writes one line to standard error.

**What failed.** An assignment before `exec`, and a local variable: bash changes and exports those too.

**Test.** `faults/launcher/bash-changes-the-shell-level`.
