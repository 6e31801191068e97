# An unreadable entry stops a guest

**Found by** a model tester.

**Shows as.** A guest does not start if its class path holds a folder that the user may enter but not list. So it was for an entry that cannot be entered, which [is now passed over](capability-hides-a-guests-packages.md).

**Cause.** All classes are read at the start, for the fingerprint. `java` could load classes from such a folder that cannot be found here.

**Fix.** Such a folder's classes are read when they are asked for, in their place on the path. The fingerprint lacks them, so the instance runs cache-free and says so.

**Test.** `faults/small/unreadable-entry-stops-a-guest`.
