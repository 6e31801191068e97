# A literal that only shared code had loaded was collected

**Found by** a model tester.

**Showed as.** A `WeakHashMap` lost an entry whose key is a literal, which something else had interned before shared code first loaded it.

**Cause.** `ldc` and both compilers store a literal in its class's pool, which keeps it alive. An install does not. Code and the VM's table of strings hold it weakly, so it died once the instance had dropped its names.

**Fix.** `Installation` stores each literal of an entry in the pool of the class that loads it.

**Cost.** One look-up for each string, and a pass over the entry's methods. No entry is refused for it.

**What failed.** A table that kept them for good: they [outlived a plugin](literal-outlives-its-plugin.md).

**Test.** `faults/claims/literal-is-collected`.
