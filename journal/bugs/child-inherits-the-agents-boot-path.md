# A child JVM inherited the agent's boot path

**Found by** a model tester, on [that boot path](jar-properties-set-in-main.md).

**Showed as.** A worker that was started with `getInputArguments()` refused its archive of classes, with warnings on standard output. With a boot path of its own, it read the agent's manifest.

**Cause.** The launcher chose `boot/agent.jar` by the parent's options, and the child copied that choice.

**Fix.** The launcher's options are [taken out of the VM's record](aot-child-runs-stale-classes.md). Of a longer boot path, only our jar is taken out.

**Cost.** Such a child runs as plain `java`.

**Test.** `faults/launcher/child-inherits-the-agents-boot-path`.
