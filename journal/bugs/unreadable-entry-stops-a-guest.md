# An unreadable entry stops a guest (open)

**Found by** a model tester.

**Shows as.** A guest does not start if its class path holds a folder that the user may enter but not list. So it was for an entry that cannot be entered, which [is now passed over](capability-hides-a-guests-packages.md).

**Cause.** All classes are read at the start, for the fingerprint. `java` could load classes from such a folder that cannot be found here.

**Left to try.** Pass over the folder, and fail only when a missing class is in its package. That was not attempted.

**Test.** `faults/small/unreadable-entry-stops-a-guest`, which is expected to fail.
