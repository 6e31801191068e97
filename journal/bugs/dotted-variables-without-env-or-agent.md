# Dotted variables are dropped without both GNU's env and the agent

**Found by** a model, as what [the agent's help](dotted-variables-without-gnu-env.md) leaves.

**Showed as.** Under dash, with BusyBox's `env` as the only one, a service that runs as plain `java` lacks `spring.profiles.active`. So does one with another agent, which may have had the JDK copy
the environment before ours starts. The launcher says so.

**Cause.** The shell keeps no variable with such a name, so another program must put it back between the shell and the JVM.

**What failed.** `export` refuses the name in dash and in bash. BusyBox's `awk` does not hand on what is put into `ENVIRON`. Its `xargs` reads the entry from a pipe or a file, but then puts it on a command line.

**No fix was possible** with what such a machine has, short of showing the values. Of the tools of POSIX only `env` and `sh` set a variable and then become a command. Such an `env` takes the value only from its command line, where every user of the
machine can read it, and these variables hold passwords. `JDK_JAVA_OPTIONS` needs no shell.

**Fix.** The launcher is [a static executable](../compiled-launcher.md), which hands on the environment as it is. The proof above holds only for scripts.

**Test.** `faults/launcher/dotted-variables-without-env-or-agent`.
