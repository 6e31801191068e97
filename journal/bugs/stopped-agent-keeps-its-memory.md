# An agent that finds no room keeps its memory (open)

**Found by** a model, as what [an earlier fix](heap-at-a-border-gets-no-room.md) left. Another model wrote the case.

**Shows as.** With `-Xmx32766m`, 1,318 KB were in use after a full collection, against 1,243 KB under plain `java`. The case does not fill that heap.

**Cause.** The agent stops once it has learned that the heap cannot grow, but the classes that it has loaded by then stay.

**Test.** `faults/agent/stopped-agent-keeps-its-memory`, an expected failure.
