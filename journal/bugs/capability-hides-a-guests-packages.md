# A capability hides a guest's packages

**Found by** a model tester. It came with the fix for [an unreadable folder](unreadable-folder-stops-a-guest.md).

**Showed as.** A guest that could read its classes only through `CAP_DAC_READ_SEARCH` lacked their packages.

**Cause.** `ClassFolder.walk` asked `access(2)`, which ignores capabilities.

**Fix.** It lists the folder. Only if that fails does it look up `.` there, which shows whether this process may enter. That also holds for an entry of the class path itself.

**Cost.** None.

**Test.** `faults/small/capability-hides-a-guests-packages`.
