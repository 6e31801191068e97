# Dotted variables were dropped in a huge environment

**Found by** a model reviewer.

**Showed as.** Under dash, with 1.2 MB of variables, the service lacked `spring.profiles.active`.

**Cause.** Debian's shells cannot hand such a name on. `env -S` rebuilds the environment from a copy, and the two together must fit into `ARG_MAX`.

**Fix.** If they do not, the shell hands on the names that it can, and only the others go through `env -S`.

**Cost.** In such an environment the order of the variables is the shell's. Beyond some 3,000 odd names, [the agent](dotted-variables-without-gnu-env.md) must put them back.

**Test.** `faults/launcher/dotted-variables-in-a-huge-environment`.
