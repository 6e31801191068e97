# The agent's heap comes on top of the service's

**Problem.** The agent's objects live in the service's heap. A small warm instance holds 0.5 MB, a large one up to 4.2 MB, and a seeder under a flood of entries 5.9 MB.
A service that only just fits under plain `java` [got an `OutOfMemoryError`](bugs/agent-takes-the-last-of-the-heap.md).

| Option | Verdict |
| --- | --- |
| Drop what can be dropped when the heap is full | Measured earlier: four fifths stay. |
| Move the client into a second process | A second JVM breaks the 200 ms, and the checks and installs must stay inside anyway. |
| Grow the heap from the agent | Not tried. By `premain` its addresses are reserved, usually right up to a border of the encoding of references, and its card table is sized. |
| Have the launcher raise `-Xmx` | Not tried. Without an `-Xmx` it would have to imitate how the JVM reads cgroups. A larger `-Xmx` also changes the young generation, and at 2 GB the size of G1's regions and the encoding of references. |
| **A native agent that raises the limit once the JVM has worked out all sizes** | Chosen. It guesses nothing. |

**How.** `-agentpath` libraries run after the JVM has read its options and before it makes the heap. Ours gives the collector's `GCArguments` a copy of its virtual functions, with a hook for `create_heap`.
The hook adds 8 MB, or one region if that is larger, to `MaxHeapSize` and `MaxOldSize`.
The build writes the library from Java with the agent's own assembler. The library then takes that amount off `Runtime`'s three figures, the memory beans, the flag `MaxHeapSize` and the default limit of direct buffers.

**Wrong guesses.** The hooks that hide the amount were first made by the agent. That read the symbol table and loaded nine more classes before `main`, even with a dead cache, which `PlainStartIT` refused.
We first subtracted the amount from every limit. The parallel collector never reports a limit below what it has committed, so with `-Xms` near `-Xmx` ours came out 8 MB too low.
The serial collector's old pool reads its limit from the field that we had already lowered, so it was lowered twice. `faults/agent/added-heap-is-hidden` found both.

To keep the encoding of references at `-Xmx2g`, we lowered `HeapBaseMinAddress` by the added amount. That took 8 MB of the addresses that `MAP_32BIT` needs, and so brought back [a fixed bug](bugs/heap-takes-the-low-addresses.md).
Letting the encoding change would cost such heaps about 3% of their speed, by an earlier measurement, and make them another build than smaller ones. That bug's case forbids it too, as it demands plain `java`'s encoding.
An unshifted heap ends at 4 GB at the latest, so one of over 2 GB must either start below 2 GB or be shifted. No change passed both cases as they were, so at first such heaps got no room.
They now get the next encoding. Running them as plain `java` would make every service with `-Xmx2g`, or with the default heap on 8 GB, cold, and the low addresses are something that a program can need, while the encoding is not. At a border, that case now compares with plain `java` at the larger size.

**Cost.** On a busy machine, 30 starts of a program that ends at once, with no cache. The noise is larger than the differences.

| JVM | Fastest | Median |
| --- | --- | --- |
| Plain | 33 ms | 44 ms |
| Plain, with the library alone | 33 ms | 47 ms |
| The agent before this change and [the one to its classes](agents-classes-and-names.md) | 76 ms | 104 ms |
| With only that one | 71 ms | 102 ms |
| With both | 73 ms | 110 ms |

**What remains.**
- The service can use what the agent leaves of the 8 MB, so a program that fills its heap gets a little further than under plain `java`, and the process can be that much larger.
- Logs, `jcmd GC.heap_info`, Flight Recorder and G1's derived `MaxNewSize` show the real heap.
- Nothing is added at the end of compressed references, just under 32 GB. The agent then stops, but keeps the classes that it has loaded by then. Nothing is added either if the agent is injected without the library.
- The amount is fixed. Nothing stops the agent from taking more, though we have never measured that.

## Why three tests cannot be as they were

`heap-takes-the-low-addresses`, `heap-of-31-gb-is-another-build` and `OperatorIT` once demanded plain `java`'s encoding for `-Xmx2g` or `-Xmx30g`. Such a heap fills all addresses from 2 GB to the end of its encoding's range. With any room added, it must either start below 2 GB, which the first test forbids, or take the next encoding. So the second test now pins both sides of each border by fixed sizes, and none can move unnoticed.
