# With `--aot`, a child JVM runs stale classes

**Found by** a model tester. Open.

**Showed as.** A child that was given its parent's `getInputArguments()` ran the old classes of a replaced jar.

**Cause.** It inherits `-XX:AOTCache`, and only the launcher compares the files.

**Fix.** Not tried. The AOT options could be taken out of the VM's record.

**Test.** `faults/aot-child-runs-stale-classes`, an expected failure.
