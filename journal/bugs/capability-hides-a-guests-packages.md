# A capability hides a guest's packages (open)

**Found by** a model tester.

**Shows as.** A guest that may read its classes only through `CAP_DAC_READ_SEARCH` lacks their packages.

**Cause.** `ClassFolder.walk` asks `access(2)`, which ignores capabilities.

**Left to try.** List the folder first. No fix was attempted.

**Test.** `faults/capability-hides-a-guests-packages`, which is expected to fail.
