# A service's own system class loader, or an injected agent, is told the heap with the agent's room and sees the launcher's settings (open)

**Found by** a model tester, at 160ad050.

**Promise:** J29, J55, J1. **Severity:** wrong answer.

**Trigger.** A service's own system class loader reads `Runtime.maxMemory()` in its constructor. It is told 72 MiB for `-Xmx64m`, and sees the properties `fleetwarm.*`. The limit on direct buffers is later set to 64 MiB. So a service that fills its direct buffers up to the noted figure dies of `OutOfMemoryError`, where plain `java` ends with 0.

The same holds for the `premain` of an agent in `JAVA_TOOL_OPTIONS`. `journal/agents-heap-on-top.md` has that half, but neither the guarantees nor the known issues do.

**Cause.** `heap.so` enlarges the heap before any Java runs. `Room.hideAddedHeap` and `AddedOptions.hide` run only from `Instance.start`, after the loader and the earlier agents.

**Seen** in 4 of 4 (JDK 25 and 21), control 0 of 4.

**Test.** `faults/launcher/system-loader-is-told-the-added-heap`, an expected failure.
