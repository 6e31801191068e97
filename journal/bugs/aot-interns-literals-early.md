# An AOT cache interned literals early

**Found by** a model tester.

**Showed as.** With `--aot`, `text.intern() == text` was false if the text was a literal of a class that was not loaded yet.

**Cause.** The JVM that made the cache interned every literal of every cached class, and a start took over that table.

**Fix.** The cache [lies on top of the JDK's own archive](../aot-cache-from-a-list.md#on-top-of-the-jdks-archive), and holds no objects. [A JVM without that archive](aot-without-a-jdks-archive-interns-early.md) still has the bug.

**Cost.** A start builds its graph of modules anew, as under ZGC. The shop sample took about 6% more CPU time up to its refresh, which is within the noise of those three runs.

**Test.** `faults/aot/aot-interns-literals-early`, which failed without the fix.
