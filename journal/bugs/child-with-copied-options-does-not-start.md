# A child JVM with its parent's options may not start

**Found by** a model tester. Open.

**Showed as.** It stopped with status 1 if it ran a module, had its own system class loader or wrote an archive.

**Cause.** It inherits the agent, without the launcher's checks.

**Fix.** Not tried. The agent could be taken out of the VM's record of options.

**Test.** `faults/child-with-copied-options-does-not-start`, an expected failure.
