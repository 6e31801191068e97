# A heap at a border got no room for the agent

**Found by** the model that added the room.

**Showed as.** With `-Xmx2g`, a service that filled its heap got an `OutOfMemoryError` that plain `java` did not.

**Cause.** `heap.so` added nothing where the JVM would then encode references in another way.

**Fix.** It adds the room there too, and lets the JVM pick the next encoding. Only a heap at the end of compressed references cannot grow. There the agent stops at once, and names a size that works. [The design's entry](../agents-heap-on-top.md) has the other options.

**Cost.** `-Xmx2g` and `-Xmx30g` are now of the builds of larger heaps. By an earlier measurement the first loses about 3%, which `-Xmx2040m` avoids.

**Test.** `faults/agent/heap-at-a-border-gets-no-room`. `OperatorIT` has `-Xmx2g` run shared code.
