# The agent takes the last of the heap

**Found by** an earlier review (K12).

**Shows as.** A service that fits its heap under plain `java` with 100 KB to spare gets an `OutOfMemoryError`.

**Cause.** The agent's classes, threads and tables are in the service's heap. Kilobytes that a small program could hold in 32 MB, with the serial collector; two runs each, which agreed within 11:

| JVM | Kilobytes | Less than plain |
| --- | --- | --- |
| Plain | 29,345 | |
| An agent whose `premain` is empty | 29,293 | 52 |
| An instance with a dead cache | 29,093 | 252 |
| A warm instance | 28,842 | 503 |
| The same, after a full heap has made it drop its tables and its client | 28,941 | 404 |
| A warm instance with 4 MB more | 32,682 | -3,337 |

**What failed.** Dropping all that can be dropped is the most that soft references could give, and it leaves four fifths here. A larger heap, as [for metaspace](agent-takes-the-services-metaspace.md), holds the
program, but `Runtime.maxMemory()` then says 36,503,552 for 32,440,320. So every service that sizes a cache by it would differ, where now only one at its very limit does.

**Fix.** The heap is made larger after all, and the service is still told the old limits. [The design](../agents-heap-on-top.md) says how. We had wrongly held that no fix is possible.

**Test.** `faults/agent/agent-takes-the-last-of-the-heap`.
