# A fault in a file that native code had mapped came late

**Found by** a model. It is what [the fix for mapped files](mapped-fault-comes-after-later-stores.md) had left.

**Showed as.** A service called `mmap` itself, and read the truncated file through a buffer. Shared code made one more store before it threw, or [crashed](fault-in-a-native-mapping-crashes.md).

**Cause.** The hook saw only `FileChannel.map`.

**Fix.** `heap.so` puts its own `mmap` and `syscall` into the C library's table of symbols. A mapping of a file ends `NoMappedFile`, and the code is discarded before the call goes on. The hook on `FileChannel.map` is gone, since that calls `mmap` too.

**Other designs,** none of them built:

| End the claim when | Why not |
| --- | --- |
| A native library is loaded, or Java gets a buffer from one | Netty's transport does both, and maps no file. |
| A library imports `mmap` or `syscall` | Netty's transport imports `syscall`. |
| `/proc/self/maps` shows a file | The file may be mapped and cut between two looks. |
| A preloaded `mmap` is called | A downcall and JNA look the function up in the C library itself. |

**Later.** That watch gave way to [one on bindings](library-maps-a-file-unseen.md).

**Left at the time.** The hook misses a library with its own `syscall` instruction, and one that was bound before `heap.so` was loaded. A critical downcall of `mmap` cannot wait for the discard, which follows on another thread.

**Cost.** A few instructions in each such call. A service whose library maps a file now compiles the methods with that claim for itself, also if Java never reads that file. In one seeding each, those were 122 of `shop`'s 15,239 methods, with 0.2% of its heat map, and 383 of `quotes`' 9,395, with 9%. Neither sample maps a file, and `quotes` kept that code with Netty's native transport loaded. A callback of JNA's counts as a mapping.

**Test.** `faults/claims/fault-in-a-native-mapping-comes-late`, and `library-maps-a-file` for code that went in before the mapping. We saw both fail without the fix.
