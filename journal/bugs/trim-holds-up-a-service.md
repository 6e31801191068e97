# A seeder's trim held up the service's `malloc`

**Found by** a model, which measured a suspect for a stall in `busy-daemons-stop-one-by-one`.

**Showed as.** A program frees every second block of 10 KB in its native heap, keeps C2 busy, and times its own `malloc`. The machine was busy, and each figure is the worst wait of a run of 12 s.

| Native heap | Plain `java` | A seeder, before | Now, on JDK 25 and 21 |
| --- | --- | --- | --- |
| 100 blocks | 2 ms | 8 ms | 4 and 5 ms |
| 200 MB | | 209 and 366 ms | 1 and 3 ms |
| 2 GB | 1 ms | 1,398 and 1,639 ms | 12 and 17 ms |

**Cause.** A seeder [gives back what compiles have freed](../a-seeders-memory.md) by `malloc_trim`. That holds the lock of each of the C library's arenas, the service's too, while it makes a system call for each free block. A block took 5 µs of CPU time at first, and 0.6 µs in each later trim.

**Fix.** The seeder first asks `mallinfo` for the number of free blocks, which takes a hundredth as long for blocks of that size. With over 5,000 it trims only when its container is running out of memory. The seeders of routes and shop had at most 820 and 2,028, and their trims took 2 ms of CPU time on average and 14 at most. So they trim as before.

**The count can stall too.** A trim skips small free blocks, but `mallinfo` visits each under the same lock. [A tester](../reviews/trims-counters-and-short-jobs.md) freed 2 million blocks of 200 bytes in random order: each count took 0.9 s of CPU time, where a trim took under 10 ms. So a seeder that has once counted over 50,000 neither counts again nor makes routine trims. Timing the trim in place of counting was not built, as the first trim of the 2 GB above would stall as before.

**Counting all blocks was wrong for a large service.** The seeder of Keycloak has 12,000 to 25,000 free blocks, so it never trimmed, and kept 200 MB of them. Under 2,000 were of a page or more, and only those cost a trim anything. `malloc_info` tells the sizes, so the limit of 5,000 is now on those.

**Not built.** The seeder could give back only the compilers' blocks, by `madvise` before each is freed. That takes no lock, but needs a new hook, and C2 would fault its pages in again for each large compile.

**What remains.** With under 96 MiB of room a seeder still trims at any cost, for the 5 s at most until it stops, and later when the last room is going. A few very large free blocks pass the count. A service that frees millions of small blocks between two counts waits for one long count, which 0.6 did not make.

**Test.** `LeftoversTest`.
