# A test of the fixes for foreign code, the keeper and file locks

A model tested f737001e, 1699eab4, a04e64ab and cb73ce9a on a crowded machine, so it timed nothing.

## Found

| Bug | State |
| --- | --- |
| [A signal's handler wrote after the lock was freed](../bugs/signal-handler-runs-after-the-lock-is-freed.md) | New in 1699eab4, fixed |
| [A profiler of locks had all code discarded](../bugs/hook-on-park-discards-all-code.md) | New in 1699eab4, fixed |
| [An agent's clock went unseen](../bugs/agent-swaps-an-intrinsics-function.md) | Fixed |
| [An ended seeder takes a lock that it waited for](../bugs/ended-seeder-takes-a-lock-that-it-waited-for.md) | Open |

## What distrust of native code costs

A small service ran Netty's HTTP codec on JDK 25, with about 2,000 entries. Each instance called one library before its work. There was one run of each.

| It calls | Entries turned away for a mapped file | The same in f2149ea4 | Imports a way to map | Holds the bytes of `syscall` |
| --- | --- | --- | --- | --- |
| Only Netty's `epoll` | 0 | 0 | `syscall` | 0 times |
| The JDK's console, preferences, images, HTTP client and JMX | 0 | 0 | | |
| zstd-jni | 188 | 0 | No | 3 |
| lz4-java | 197 | 0 | No | 3 |
| snappy-java | 184 | 0 | `syscall` | 1 |
| JNA | 184 | 0 | `mmap`, `dlsym` | 0 |
| tcnative | 184 | 0 | `mmap` | 6 |
| RocksDB | 185 | 0 | Not read | 20 |
| sqlite-jdbc | 183 | 0 | Not read | Not read |
| A downcall of `getpid` | 183 | 0 | | |

So such a service loses 9% of its entries. [Quotes](../bugs/library-maps-a-file-unseen.md) lost 1.4 s more that way, where plain `java` loses 80 s.

We kept the rule, and built neither of these:

- **Trust a library by its imports.** That frees only zstd-jni and lz4-java, and Netty would still need its name. `objdump` finds no `syscall` instruction in either, but both hold its bytes by chance. So `heap.so` would need a disassembler, or a guess.
- **Bring the watch on `mmap` back, and distrust only what it cannot see.** That would free all of them, but needs the same guess. It also brings back the moment after a critical downcall, and misses a library that another one loads later.

The old bug is rarer than the new cost, but it is a wrong value or a crash. We judge it the worse.

## Held

- **The keeper,** on JDK 25 with a pack of 60 MB. It has only its four descriptors and 64 KB, and ends with a killed JVM. The service answered rightly and got its code when the keeper was killed or stopped, under limits of 0.5 and 5.5 MB on a file's size, with 40 descriptors, with `SIGCHLD` ignored, and with `heap.so` not executable. Most of that pack was filler that never went in, so this says little about reading entries back.
- **Stores into handles,** on JDK 25 and 21: by a compare-and-set, an addition, an ordered store, one byte and an overlapping long, and into a variable handle's offset.

## Leads

- A JVM that has inherited `PR_SET_CHILD_SUBREAPER` has the keeper as its child. We saw that once.
- Each keeper ends as an orphan, so a first process that reaps none keeps a zombie for it.
- `Locks` takes a thread that sleeps in a write to a pipe or a socket for quiet, though that write can go on.
- Not tried: a full disk, seccomp, a limit on processes or on a container's memory. f737001e and cb73ce9a were only read.
