# An agent that finds no room keeps its memory

**Found by** a model, as what [an earlier fix](heap-at-a-border-gets-no-room.md) left. Another model wrote the case.

**Shows as.** With `-Xmx32766m`, 1,318 KB were in use after a full collection, against 1,243 KB under plain `java`. The case does not fill that heap.

**Cause.** The agent stops once it has learned that the heap cannot grow, but the classes that it has loaded by then stay.

**Test.** `faults/agent/stopped-agent-keeps-its-memory`.

**Fix.** The agent's own classes were unloaded already. The 60 KB that stayed were the JDK's, for the method handles that start it. So for a limit between 32,672 and 32,768 MB the launcher first has a short JVM ask `heap.so`, and leaves the agent out if there is no room. A heap that reaches that size in another way, as by `MaxRAMPercentage`, still keeps those 60 KB.
