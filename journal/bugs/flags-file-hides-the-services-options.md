# With `-XX:Flags`, the service's options were hidden in place of ours

**Found by** a model tester, on [the fix for child JVMs](aot-child-runs-stale-classes.md).

**Showed as.** A child that copied `getInputArguments()` lacked one option of its parent's for each flag in the file.

**Cause.** The JDK lists that file's flags before the VM's record, and ours were counted from the front.

**Fix.** They are counted from the end.

**Cost.** None.

**Test.** `faults/launcher/flags-file-hides-the-services-options`.
