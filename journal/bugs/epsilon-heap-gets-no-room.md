# The agent used up a small heap under Epsilon

**Found by** a model tester.

**Showed as.** An `OutOfMemoryError` with `-Xmx16m`, where plain `java` serves.

**Cause.** The agent started only to find that it cannot serve that collector, which never frees what the start took.

**Fix.** The launcher leaves the agent out under Epsilon.

**Cost.** None.

**Test.** `faults/launcher/epsilon-heap-gets-no-room`.
