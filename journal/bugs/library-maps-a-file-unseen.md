# A library could map a file unseen

**Found by** a model, as what [the watch on `mmap`](fault-in-a-native-mapping-comes-late.md) had left.

**Showed as.** Shared code went on after a fault in a file that a library had mapped by its own `syscall` instruction, or before the JVM was loaded. After a first mapping in a critical downcall or a collection, that code also ran on for a moment.

**Cause.** We listed the ways in which native code can map a file, and trusted it otherwise.

**Fix.** Deny by default. Java gets such an address from a native method or a downcall, so `NoMappedFile` ends when either is first bound to code that is not the JDK's, or `FileChannel.map` is. That happens in the VM, on a thread that can wait for the discard. So `MappingWatch`, `AnyThread` and our changes to the C library's symbols are gone.

| Other designs, none built | Why not |
| --- | --- |
| Share no inlined raw access | Every service would pay what only those with a library pay now. |
| Keep the watch, and search each library for a `syscall` instruction | Those two bytes stand by chance in most large libraries, and each further way would need a watch of its own. |
| Install such code only once plain `java` would compile it | The seeder's code has paths where an instance's own would trap, and so throw in time. |

**Later.** That cost too many entries, so [a library is now read and watched](../vouching-for-libraries.md).

**Left.** Native code that has no native method at all, and hands Java a mapping by a call of its own, is not seen.

**Cost.** An empty program took 100.8 ms against 100.5, in the medians of 40 alternating starts. A service that calls any native library now compiles its methods with raw accesses for itself, as one that maps a file always did. We first counted Netty's native transport too. Quotes uses it, and then turned away about 640 entries in place of 8. On one core its start lost 6.5, 7.5 and 8.2 s against 5.7, 6.1 and 6.3, and it settled at 106 to 112% of plain `java` against 112 to 113, with one seeder each. So that one library is now known by its name: the releases that we looked at import no `mmap`, have no `syscall` instruction, and start no thread. The same cost remains for a service on Netty that also calls another library, as for TLS or compression.

**Tests.** `faults/claims/library-maps-a-file-unseen`, which we saw fail without the fix. `library-maps-a-file` and `preloaded-library-wraps-mmap` now read a direct buffer until their code is in, where they read a library's memory before. `nettys-transport-turns-code-away` shows that its code stays.
