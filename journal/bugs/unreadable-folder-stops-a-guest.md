# An unreadable folder stops a guest (open)

**Found by** a model tester.

**Shows as.** A guest does not start if a folder below its class path, such as `lost+found`, cannot be listed.

**Cause.** `ClassFolder.walk` throws for any folder that it cannot list.

**Left to try.** No fix was attempted: it was found too late to test one.

**Test.** `faults/unreadable-folder-stops-a-guest`, which is expected to fail.
