# An AOT cache stopped a service with its own file system

**Found by** a model tester.

**Showed as.** Each start exited with 1 before `main`.

**Cause.** The JDK finds a cached class's source through the file system that is just being made.

**Fix.** That property rules an AOT cache out. The case failed before the fix.

**Cost.** Such a service has no AOT cache.

**Test.** `faults/aot/aot-stops-a-service-with-its-own-file-system`.
