# Dotted variables are dropped without GNU's env (open)

**Found by** a model tester.

**Showed as.** Under dash, with BusyBox's `env` as the only one, the service lacks `spring.profiles.active`. The launcher says so. Debian's own BusyBox drops the name too.

**Cause.** These shells keep no variable with such a name, so another program must put it back between the shell and `java`.

**Why it stays.** BusyBox's `env` takes a value only from its command line, where every user of the machine can read it, and such variables hold passwords. No other tool of POSIX sets
a variable and then becomes a command. The agent could set them before `main`, but not where the launcher falls back to plain `java`, nor for an earlier agent. `JDK_JAVA_OPTIONS` needs no shell.

**Test.** `faults/dotted-variables-without-gnu-env`, an expected failure.
