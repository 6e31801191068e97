# Without the JDK's archive, an AOT cache interned literals early

**Found by** the model that fixed [the general case](aot-interns-literals-early.md).

**Showed as.** `text.intern() == text` was false for a literal of a class that was not loaded yet. It took `prepare --aot` on a JVM that has no archive of classes.

**Cause.** Such a cache must stand alone, and JDK 25 then stores objects in it. We know of no flag against that.

**Fix.** No cache stands alone any more. `prepare` fails and names the remedy, as a seeder already did.

**Cost.** A runtime that `jlink` made without `--generate-cds-archive` gets no AOT cache, and nor does a layout of objects for which the JDK has no archive. The changelog has an upgrade step.

**Test.** `faults/aot/aot-without-a-jdks-archive-interns-early`, which failed without the fix. Its control now has the JDK's archive, and so has the runtime of `aot-runs-stale-classes-of-a-linked-image`. A start for which `prepare` has refused must still get shared code.
