# An unreadable folder stops a guest

**Found by** a model tester.

**Showed as.** A guest did not start if a folder below its class path, such as `lost+found`, could not be listed.

**Cause.** `ClassFolder.walk` threw for any folder that it could not list.

**Fix.** A folder that the user may not enter is passed over: `java` loads nothing from it either.

**Cost.** A folder that can be entered but not listed is still refused, because `java` could load classes from it that cannot be found here.

**Test.** `faults/small/unreadable-folder-stops-a-guest`.
