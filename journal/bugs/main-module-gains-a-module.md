# A service that is started with `-m` gains a module (open)

**Found by** a model, with [`--limit-modules`](limited-modules-gain-one.md).

**Shows as.** The service finds `java.instrument` and its classes, where plain `java` has resolved neither.

**Cause.** A Java agent needs that module, so the launcher adds it.

**What failed.** On Temurin 25.0.3, an agent without the module ends the JVM before its first instruction. A trial agent that took the module out of the boot layer's map hid it from `findModule`,
but `Class.forName` still gave its classes, which the VM had loaded for the agent itself.

**Left to try.** An agent in C. Running every such service as plain `java` would end the difference, and with it shared code for each modular service that does not name the module.

**Test.** `faults/launcher/main-module-gains-a-module`, an expected failure.
