# Native libraries and a seeder's end

A model that wrote none of the code tested the agent's changes from 74232d59 to 1bcdc9d0, and then three fixes at 9369939f. It used JDK 25 and 21, one node and three cores of a crowded machine, so it judged no deadline.

## Finds

| Find | Runs that showed it | At 74232d59 |
| --- | --- | --- |
| [A constructor that maps a file hangs an instance](../bugs/library-that-maps-in-its-constructor-hangs.md) | 3 of 3 | right |
| [A virtual thread passes for a library's call](../bugs/virtual-thread-passes-for-a-librarys-call.md) | 3 of 3 for a read, 2 of 3 for an exit | right |
| [A library's last writes are lost](../bugs/ended-seeder-cuts-off-a-librarys-destructor.md) | 5 of 5, and the hang in 2 of 2 | right |
| [A library gets another than its own](../bugs/library-gets-another-library-than-its-own.md) | 3 of 3 | right |
| [A virtual thread's connection stays open](../bugs/ended-seeder-keeps-a-virtual-threads-connection.md) | 5 of 5 | wrong |

The first three were fixed, and each case then passed once on JDK 25. The fifth came back with the fix for the third. The libraries in these cases are small ones of the tester's own.

## Runs that found nothing

| Run | Result |
| --- | --- |
| A warm instance used JNA 5.17, RocksDB 9.8.4 with mapped reads, sqlite-jdbc 3.50 with its WAL, DuckDB 1.1.3, zstd-jni 1.5.7, Conscrypt 2.5.2, Corretto's crypto provider 2.4.1, ONNX Runtime 1.19, OpenBLAS 0.3.26, lmdbjava 0.9.1, junixsocket 2.10 or AWT. Nine were also loaded at once on as many threads. | As plain `java`, in 17 runs on JDK 25 with G1 and 14 on 21 with the parallel collector. |
| Two of those runs on each JDK started async-profiler 3.0. | It ran on 21. On 25 it refused the tester's options, under plain `java` too. |
| Six virtual and platform threads ran hot, deep recursions with locks, yields and overflows, with and without entries for them. | As plain `java`, in four instances and a seeder on each JDK, with G1 and the serial collector. No round took over 0.2 s. |
| The case of Spring Boot's page, on JDK 21. | It passed. |

A first form of the fifth case passed wrongly, because it waited longer than the seeder lived. A search for real libraries that map a file in a constructor gave nothing: the tester's preloaded probe made plain `java` spin.

## Only read

These got no run of their own: the five new claims, the hooks on late stores and bindings, the check of the symbols, and the keeper's thread.

## Leads

- `Libraries` remembers one loading thread. If two load at once, a constructor that maps a file may stall for 11 s.
- A library's own thread that maps its first file during a seeder's exit is barred from attaching, and may wait 10 s for each mapping.
- Each new library has all loaded ones searched again, sometimes inside the VM. That was not timed with hundreds of megabytes of code.
- That search reads a library's code after its constructors have run, which may have made pages unreadable.
- `dladdr` of `mmap` or `dlopen` now names `heap.so`, which could mislead a tool that finds the C library that way.
- Netty's older transport for io_uring is in `io.netty.incubator.channel`, so its waiting thread should pass for a library's call.
