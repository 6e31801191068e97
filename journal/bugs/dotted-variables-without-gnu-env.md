# Dotted variables were dropped without GNU's env

**Found by** a model tester.

**Showed as.** Under dash, with BusyBox's `env` as the only one, the service lacked `spring.profiles.active`. Debian's own BusyBox drops the name too.

**Cause.** These shells keep no variable with such a name, and BusyBox's `env` takes a value only from its command line, where every user of the machine can read it.

**Fix.** The launcher exports the whole entry as `_fleetwarm1`, and before `main` the agent takes that name off, in place. [Without the agent](dotted-variables-without-env-or-agent.md) it is still lost.

**Cost.** Each start through the launcher looks at the first byte of each variable; not timed. `/proc/PID/environ` has a few zero bytes more.

**What failed.** Moving only the C library's pointer: `faults/launcher/launcher-starts-another-service` reads `/proc`.

**Test.** `faults/launcher/dotted-variables-without-gnu-env`.
