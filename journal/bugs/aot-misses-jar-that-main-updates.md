# With an AOT cache, a jar that main updates runs stale (open)

**Found by** a model tester, on the rewritten launcher.

**Showed as.** `main` replaced a jar of the class path before its first use. Plain `java` ran the new class, and `--aot` the old.

**Cause.** The JVM takes a cached class without opening its jar. The JDK's own `-XX:AOTCache` does the same.

**Why it stays.** The launcher is gone before `main` begins, and cannot know what a service will write. Such a service must do without `--aot`.

**Test.** `faults/aot-misses-jar-that-main-updates`, an expected failure.
