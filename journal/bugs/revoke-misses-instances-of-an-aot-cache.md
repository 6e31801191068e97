# `revoke` did not count the instances of an AOT cache

**Found by** a model tester.

**Showed as.** `revoke` of the file exited with 0 while an instance ran from it, and that instance's restart used the file again.

**Cause.** An instance followed only its own build.

**Fix.** It now follows the file's build too, without taking its pieces, and deletes a file that is revoked or purged. A JVM cannot give up its classes, so it never confirms, and `revoke` exits with 1 until it has been restarted.

**Cost.** One more thread in each instance that starts from a carried file, and one more connection with a held poll at a node. That was not timed. After a lift the file must be fetched again.

**Test.** `faults/aot/revoke-misses-instances-of-an-aot-cache`, which failed without the fix.
