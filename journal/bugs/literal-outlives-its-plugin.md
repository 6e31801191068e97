# A plugin's literals outlive the plugin (open)

**Found by** a model tester.

**Shows as.** A `WeakHashMap` keeps an entry whose key is a literal of an unloaded plugin, if the plugin had cached code. Plain `java` frees it.

**Cause.** `Installation` keeps each literal of an entry for good, since [the fix](literal-is-collected.md) for those that died too early.

**Left to try.** No fix was attempted. Store each literal in the pool of the class that loads it.

**Test.** `faults/literal-outlives-its-plugin`, which is expected to fail.
