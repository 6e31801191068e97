# An AOT cache ran the old modules of a linked runtime

**Found by** a model tester, on the rewritten launcher.

**Showed as.** After `jlink` had built the image again, `--aot` printed the old fee.

**Cause.** The key covered only jars, and the JVM compares only the size of `lib/modules`.

**Fix.** The key has that file's checksum if `jlink` made the runtime.

**Cost.** Such a start reads the file once.

**Test.** `faults/aot/aot-runs-stale-classes-of-a-linked-image`.
