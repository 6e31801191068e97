# A child JVM with its parent's options did not always start

**Found by** a model tester.

**Showed as.** It stopped with status 1 if it ran a module, had its own system class loader or wrote an archive.

**Cause.** It inherited the agent, without the launcher's checks.

**Fix.** The launcher's options are [taken out of the VM's record](aot-child-runs-stale-classes.md).

**Cost.** Such a child runs as plain `java`.

**Test.** `faults/launcher/child-with-copied-options-does-not-start`.
