# An unreadable entry stops a guest (open)

**Found by** a model tester.

**Shows as.** A guest does not start if its class path names a folder that the user may not enter, or holds one that can be entered but not listed.

**Cause.** `ClassFolder.walk` passes over only folders below the entry, and only those that cannot be entered.

**Left to try.** Pass over the entry too. A folder that cannot be listed may hold classes, which the fingerprint could not cover. No fix was attempted.

**Test.** `faults/unreadable-entry-stops-a-guest`, which is expected to fail.
