# With `--aot`, a child JVM with `-Xshare` did not start

**Found by** a model tester.

**Showed as.** A child that had its parent's `getInputArguments()`, and `-Xshare` or an archive of classes, stopped: the JVM takes neither beside an AOT cache.

**Cause.** It inherited `-XX:AOTCache`, without the launcher's checks.

**Fix.** The launcher's options are [taken out of the VM's record](aot-child-runs-stale-classes.md).

**Cost.** Such a child has no AOT cache.

**Test.** `faults/aot/aot-stops-a-child-with-xshare`.
