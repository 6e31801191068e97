# An environment of nearly half of `ARG_MAX` stopped the start

**Found by** a model, while fixing [the dotted variables](dotted-variables-in-a-huge-environment.md).

**Showed as.** With 1 MB of variables and 300 kB of options the service did not start, though plain `java` did.

**Cause.** The launcher tried `env -S` without the JVM's arguments, and then replaced itself with a command that did not fit.

**Fix.** The trial has all the arguments, behind a command that does nothing.

**Cost.** Each start runs one more `sh -c :`.

**Test.** `faults/launcher/large-environment-stops-the-start`.
