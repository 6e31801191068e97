# An instance with a full heap kept purged code

**Found by** a model tester.

**Showed as.** Its heap was full across `revoke` and the purge, and the code was in use afterwards.

**Cause.** Its new client knew nothing of the old one's code.

**Fix.** Each transport takes over the last one's count of purges, and a drop that it still owed.

**Cost.** While the heap is full the code stays, as in an instance that is cut off. To drop it then would make the JVM allocate the objects that compiled frames do without, which could fail the service.

**Test.** `faults/agent/full-heap-keeps-purged-code`.
