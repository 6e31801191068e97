# Few names keep a plugin's literal

**Found by** a model tester, as a gap in the fix for [a plugin's literals](literal-outlives-its-plugin.md).

**Shows as.** In a small service, a `WeakHashMap` keeps an entry whose key is a literal of an unloaded plugin.

**Cause.** `World` holds each string that it has found, and is dropped only after 2,000 new names.

**Fix.** `World` holds strings weakly, like all other objects. It looks a collected literal up again, and until the service has interned that text anew, an entry that needs it waits.

**Test.** `faults/agent/few-names-keep-a-plugins-literal`.
