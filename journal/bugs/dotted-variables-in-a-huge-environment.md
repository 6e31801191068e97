# Dotted variables were dropped in a huge environment

**Found by** a model reviewer.

**Showed as.** Under dash, with 1.2 MB of variables, the service lacked `spring.profiles.active`.

**Cause.** Debian's shells cannot hand such a name on. `env -S` rebuilds the environment from a copy, and the two together must fit into `ARG_MAX`.

**Fix.** If they do not, the shell hands on the names that it can, and only the others go through `env -S`. [Without GNU's `env`](dotted-variables-without-gnu-env.md) they are still lost.

**Cost.** In such an environment the order of the variables is the shell's. There is room for about 3,000 odd names, and the launcher names what it drops.

**Test.** `faults/dotted-variables-in-a-huge-environment`.
