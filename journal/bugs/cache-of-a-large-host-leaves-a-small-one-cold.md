# The AOT cache of a large host leaves a small one cold

**Found by** a model tester.

**Showed as.** The JVM refused the file, had no archive, and so was another build.

**Cause.** With a share of the memory as the heap, the launcher asked only whether its own machine was large.

**Fix.** It also asks the JVM for its layout if the cache was made without compressed references. `ErgoHeapSizeLimit` counts among the options for the layout.

**Cost.** One short JVM before such a start. The case failed before the fix.

**Test.** `faults/aot/cache-of-a-large-host-leaves-a-small-one-cold`.
