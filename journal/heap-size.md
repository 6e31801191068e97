# The heap's first size

**Problem.** `-Xms176m` spares a start its full collections. But the JVM refuses it beside a smaller `-Xmx`, and in a 128 MB container it
raises the limit to match, so that garbage alone grew a guest with 2 MB live to 230 MB. The JVM has no option for "176 MB, or the limit if less".

Single runs on a busy machine: OpenJDK 17, full Lanternpay, 300,000 requests, pauses by the collector's log. All but the first start from the smallest heap.

| Options | Full collections | Heap at the end | Fault |
| --- | --- | --- | --- |
| `-Xms176m`, `MinHeapFreeRatio=20` | None | 175 MB | The problem above |
| `MinHeapFreeRatio=20` | 7, 327 ms | 153 MB | 245 ms of it in the first 2.5 s |
| `MinHeapFreeRatio=60` | 3, 115 ms | 286 MB | Garbage will fill that heap in time |
| `MinHeapDeltaBytes=152m` | 1, 5 ms | 181 MB | See below |

The last looked perfect: one cheap collection, then one step to the old size. But a heap with less than one step left grows by pages,
and each growth brings a full collection. With `-Xmx160m` there were 52, and the run took 9.0 s instead of 4.5.

**Chosen.** The first row stays where there is room. If the user limits the heap, or a control group allows under 256 MiB, the launcher
switches to the third. That takes a dozen lines of shell to read the limit, which the third row alone would not need; it would cost every
large service up to 110 MB instead. With `-XX:MaxRAM=128m` and a cache, the small guest now peaks at 92 MB on JDK 17 and at 120 MB on 25, whose serial
collector fills the heap before it collects it. Those count the JDK's mapped files. A real container was not tried.

**Typos.** `IgnoreUnrecognizedVMOptions` covers the whole command line, so it hid the user's mistakes too. It is now turned off whenever
`FLEETWARM_JAVA_OPTS` is set. Left on otherwise, it lets a default start survive a JDK that has dropped one of our options.
