# Without the JDK's archive, an AOT cache interns literals early (open)

**Found by** the model that fixed [the general case](aot-interns-literals-early.md).

**Shows as.** `text.intern() == text` is false for a literal of a class that is not loaded yet. It takes `prepare --aot` on a JVM that has no archive of classes.

**Cause.** Such a cache must stand alone, and JDK 25 then stores objects in it.

**Fix.** None yet. Refusing such a JVM would take the cache from each runtime that `jlink` made without `--generate-cds-archive`. Emptying the objects' region in the file's header might work, and was not tried.

**Test.** `faults/aot/aot-without-a-jdks-archive-interns-early`, which is expected to fail.
