# A service with `--limit-modules` gained a module

**Found by** a model.

**Showed as.** Under `--limit-modules java.base` the service found `java.instrument` and its classes.

**Cause.** The JVM stops if an agent lacks that module, so the launcher added it.

**Fix.** Such a service runs as plain `java`, after one line, unless its limit names `java.instrument` or `java.se`, or its own options add the module. [A later fix](main-module-gains-a-module.md) starts the agent without the module.

**Cost.** The service gets no shared code until the module is named.

**Test.** `faults/launcher/limited-modules-gain-one`. In `JvmOptionsIT`, the two starts that expected the agent now name the module, and their old forms expect plain `java`.
