# An AOT cache interns literals early (open)

**Found by** a model tester.

**Shows as.** With `--aot`, `text.intern() == text` is false if the text is a literal of a class that is not loaded yet.

**Cause.** The JVM that makes the cache interns every literal of every cached class, and a start takes over that table.

**Fix.** None yet. A cache without the heap's objects has no such table, but nor has it the graph of modules or the JDK's own strings. That was not tried.

**Test.** `faults/aot/aot-interns-literals-early`, which is expected to fail.
