# Vouching for a service's libraries

**Problem.** Compiled code goes on after a fault in a mapped file, so code that reaches buffers claims `NoMappedFile`. A watch on `mmap` [missed three ways to map one](bugs/library-maps-a-file-unseen.md). Its successor ended the claim at any library's first native method, and so [cost ordinary services 9% of their entries](reviews/foreign-code-keeper-and-locks.md#what-distrust-of-native-code-costs). A model wrote this page.

**Decision.** The watch is back, but a library keeps the claim only if the watch must hear it. Each doubt ends the claim, as before.

| Way past the old watch | What closes it |
| --- | --- |
| The library has its own `syscall` instruction. | Each library is searched for those two bytes, and a function that has them is decoded from its start. The bytes outside any function, or an unknown instruction, count as a call. |
| It was loaded before the watch. | The watch begins before the JVM loads its first library. Any unknown one that is there by then ends the claim. |
| It loads another library, or generates code. | `dlopen` of a new file, or [by a search](bugs/library-gets-another-library-than-its-own.md), ends the claim, and so does executable memory. |
| A critical downcall cannot wait for the discard. | The first downcall still ends the claim. |

A service that loads no library, or only Netty's transport, gets no watch, so its C library stays as it is.

## The options

| Option | Verdict |
| --- | --- |
| Trust a library by its imports | Of seven usual ones, that frees two. The others import `mmap`, `syscall` or `dlopen`, and do not use them for files. |
| Change each library's own table of imports | Not built. It comes after the library's constructors, and misses what `dlsym` has given. |
| A filter in the kernel | Not built. `seccomp` needs `no_new_privs`, which children inherit. |
| A probe with a trap before each access | Not built. It would need no claim, but slows every access, and the file can be cut between the probe and the access. |
| Install such code only once plain `java` would have compiled it | Not built. It is the shortest, and would serve mapped files too, but the seeder's code has paths where an instance's own would trap in time. |
| **Read and watch** | Chosen. It adds about 700 lines. |

**Wrong guesses.** We had refused a decoder as too large. One that only finds an instruction's length is a table and 100 lines. We took any thread in native code for one that can wait for the discard, but [a constructor holds a lock](bugs/library-that-maps-in-its-constructor-hangs.md). We expected JNA to lose the claim by `dlopen`, but the C library is loaded already.

## What we measured

The decoder was held against `objdump` on 3.3 million instructions, of six such libraries, glibc and the JDK's AVX-512 sort. It knew all but `syscall` and two conversions. Seven lengths differed, where `objdump` joins `fwait` to what follows, or prints a prefix alone.

Each of these was called before the work, on JDK 25, and the instance got its code for a buffer: zstd-jni 1.5.7, lz4-java 1.8.0, snappy-java 1.1.10, JNA 5.17 with `getpid`, tcnative 2.0.70, RocksDB 9.8.4 and sqlite-jdbc 3.50. So did one with Netty's transport, tcnative and the three compressors.

A small program ran Netty's HTTP codec on pooled direct buffers, with about 2,000 entries. There was one seeder and one instance of each kind, on a crowded machine, so we timed nothing.

| The instance calls | 74232d59: installed; turned away | c9ff8f7c |
| --- | --- | --- |
| No library | 1,844; 0 | 1,845; 0 |
| zstd-jni | 1,626; 222 | 1,819; 0 |

## What it costs

The start of `heap.so`, which also has [the new check of the symbols](bugs/symbol-of-another-function-crashes-the-jvm.md), took 9.8 ms against 9.1, in the medians of 150 alternating runs on a crowded machine. A program that only loads RocksDB, which has 12 MB of code, took 97 ms against 86, in the quickest of 30. With zstd-jni the noise hid any difference.

## What is left

- The claim still ends at a downcall, beside a preloaded library or another native agent once the service loads a library, and at any file that a library maps, even if Java never reads it.
- A library that maps its first file in a callback of JVMTI's on one of the VM's own threads cannot wait for the discard, which follows just after. Before this change, its first native method had ended the claim.
- A library could jump into the middle of an instruction, or call a private function of the C library's.
