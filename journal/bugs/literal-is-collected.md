# A literal that only shared code had loaded was collected

**Found by** a model tester.

**Showed as.** A `WeakHashMap` lost an entry whose key is a literal, which something else had interned before shared code first loaded it.

**Cause.** `ldc` and both compilers store a literal in its class's pool, which keeps it alive. An install does not. Code and the VM's table of strings hold it weakly, so it died once the instance had dropped its names.

**Fix.** `Installation` keeps each interned string that an entry names.

**Cost.** One look-up for each such string. No entry is refused for it. The strings outlive their classes, but there are no more of them than the build's entries name.

**What failed.** Nothing. Storing into the pool would end with the class, but each install would have to decode all methods that it has inlined.

**Test.** `faults/literal-is-collected`.
