# Dotted variables are dropped in a huge environment, or without GNU's env (open)

**Found by** a model tester without that `env`, and by a model reviewer for the size.

**Showed as.** Under dash, with 1.2 MB of variables, the service lacks `spring.profiles.active`. The launcher says so.

**Cause.** Debian's shells cannot hand such a name on. `env -S` rebuilds the environment from a copy, and the two together must fit into `ARG_MAX`.

**What failed.** [Lists of references](many-variables-drop-dotted-ones.md) lifted the limit on the number of variables, but not this one. Any other `env` takes values only from its command line, where
other users can read them.

**Test.** `faults/dotted-variables-in-a-huge-environment`, an expected failure. No case removes `/usr/bin/env`; the launcher then runs the same lines.
