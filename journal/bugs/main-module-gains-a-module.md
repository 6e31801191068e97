# A service that was started with `-m` gained a module

**Found by** a model, with [`--limit-modules`](limited-modules-gain-one.md).

**Showed as.** The service found `java.instrument` and its classes, where plain `java` has resolved neither.

**Cause.** A Java agent needs that module, so the launcher added it.

**Fix.** The launcher adds no module any more. Where the service may lack it, [a native library starts the agent](../starting-without-a-module.md). So `--limit-modules`, and `-m` with an archive of classes, now get shared code too.

**Cost.** None was found. Such a start was not timed.

**Test.** `faults/launcher/main-module-gains-a-module`, which failed before the fix. `bare-start-differs-or-stays-cold` demands shared code for such starts.
