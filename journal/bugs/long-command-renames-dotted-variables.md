# A command line near 4 KiB renamed dotted variables

**Found by** a model tester, on [the fix for such lines](added-word-breaks-a-restart.md).

**Showed as.** Under dash and without GNU's `env`, the service got `_fleetwarm1` in place of `spring.profiles.active`.

**Cause.** The launcher wrapped the variable for an agent that it had just left out.

**Fix.** It keeps the agent if only that can hand a variable on, and otherwise wraps nothing.

**Cost.** Such a service gets its variables, but no `arguments()` from `ProcessHandle`.

**Test.** `faults/launcher/long-command-renames-dotted-variables`.
