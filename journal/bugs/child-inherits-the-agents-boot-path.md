# A child JVM inherited the agent's boot path

**Found by** a model tester, on [that boot path](jar-properties-set-in-main.md).

**Showed as.** A worker that was started with `getInputArguments()` refused its archive of classes, with warnings on standard output. With a boot path of its own, it read the agent's manifest.

**Cause.** The launcher chose `boot/agent.jar` by the parent's options, and the child copied that choice.

**Fix.** Before `main`, the VM's record of its options gets the name of the ordinary jar. Of a longer boot path, only our jar is taken out.

**Cost.** Such a child starts its agent [as the variable does](jar-properties-lost-through-the-variable.md). One that copies `/proc/self/cmdline` still gets the boot path; that was not tested.

**Test.** `faults/child-inherits-the-agents-boot-path`.
