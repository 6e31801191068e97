# Review of the watch on mappings, and of rebuilt objects

By a model that wrote none of it. It read `MappingWatch`, `AnyThread`, `RemovedObjects`, `RawAccessors`, the new parts of `Tripwires` and `Descents`, and ran small services with the real commands. It wrote the two fixes below, which nobody else has read.

| Tried | Found |
| --- | --- |
| A first mapping on a thread that a constructor waits for, after `fork`, and in `atexit` | Two hangs, and a late exit. [Fixed](../bugs/library-maps-a-file-at-a-bad-moment.md). |
| `FileChannel.map` beside a preloaded tcmalloc, and a small wrapper of `mmap` | A wrong answer, and a crash at the start. [Fixed](../bugs/preloaded-library-wraps-mmap.md). |
| With that fix, a short file from `FileChannel.map`, JNA and a critical downcall, and RocksDB with mapped files. Each ran beside glibc's allocator, jemalloc and tcmalloc. | As plain `java` |
| A mapping in a signal handler, on a thread in native code, in Java and asleep, under G1 and ZGC | No hang or crash |
| What keeps code that claims `NoMappedFile`, under G1 and ZGC, with and without tcmalloc | A Java agent's jar, JNA's calls, a look-up of a user and RocksDB's defaults keep it. A callback of JNA's loses it. |
| A failed copy beside linked, locked and merged objects, on a virtual thread that holds a monitor, under G1, Serial, Parallel and ZGC | As plain `java` |
| Fixes for [a full heap](../bugs/full-heap-drops-a-frame-with-a-removed-object.md) and [a guessed offset](../bugs/guessed-field-of-a-handle-is-trusted.md) | Each closed only a part of its bug, so both stay open. |

**Only read.** The hook allocates with `malloc`, so a first mapping in the handler of a signal that has interrupted `malloc` could hang. One on the VM's own thread, as in a native agent's callback for a collection, would wait 10 s.

**Not checked.** Netty's transports, `io_uring`, a heap in a named file, an older glibc, and any timing. The fixes for C1's frames and for handles' fields were only read.

## Changed fault tests

`fault-in-a-native-mapping-comes-late` and `fault-in-a-native-mapping-crashes` now also accept that `explain` names the mapping. They are as strict: an instance that installs the code must still answer as plain `java` does. Neither runs shared code for the read any longer, but `library-maps-a-file` does.
