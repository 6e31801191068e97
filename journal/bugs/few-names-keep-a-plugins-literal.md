# Few names keep a plugin's literal (open)

**Found by** a model tester, as a gap in the fix for [a plugin's literals](literal-outlives-its-plugin.md).

**Shows as.** In a small service, a `WeakHashMap` keeps an entry whose key is a literal of an unloaded plugin.

**Cause.** `World` holds each string that it has found, and is dropped only after 2,000 new names.

**Left to try.** Hold those strings weakly, and find them again. No fix was attempted.

**Test.** `faults/agent/few-names-keep-a-plugins-literal`, which is expected to fail.
