# A plugin's literals outlived the plugin

**Found by** a model tester.

**Showed as.** A `WeakHashMap` kept an entry whose key is a literal of an unloaded plugin, if the plugin had cached code. Plain `java` frees it.

**Cause.** `Installation` kept each literal of an entry for good, since [the fix](literal-is-collected.md) for those that died too early.

**Fix.** An install stores each literal in the pool of the class whose method loads it, inlined or not, as `ldc` does. Only a literal that none of them loads, such as C2's own `"null"`, is kept for good.

**Cost.** An entry that names an interned string has its methods decoded once more. The time was not measured.

**Test.** `faults/agent/literal-outlives-its-plugin` and `faults/claims/literal-is-collected`.
