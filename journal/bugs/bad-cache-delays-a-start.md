# A bad cache can delay a start on one core by more than 200 ms (open)

**Found by** a model's check of the promises, before e0f0cbc.

**Shows as.** [The figures](../../docs/figures.md#a-dead-cache) have today's delays. The medians keep the 200 ms. On the stock JVM, a cache that dies in the pack misses them at the p99,
and two plain starts differ by too much to settle the other kinds.

**Cause.** No thread of the service waits. Once a node answers, the agent loads its classes, hashes the build and checks what has come, on the service's only core.

**What the other fixes cost.** Nothing that shows. In three alternating runs of 72 rounds, the median delays in ms were:

| | Dead | Silent | Cut off |
| --- | --- | --- | --- |
| Stock JVM, e0f0cbc | 41, 66, 59 | 49, 70, 64 | 152, 152, 150 |
| Stock JVM, 9948bc1 | 62, 59, 63 | 55, 73, 63 | 154, 168, 143 |
| Small runtime, e0f0cbc | 14, 15, 18 | 14, 15, 15 | 14, 14, 16 |
| Small runtime, 9948bc1 | 15, 17, 19 | 15, 19, 19 | 16, 16, 20 |

**What failed.** A niceness of 19 for the agent's threads. In 40 rounds on one core of a loaded machine, it cut the median delay with a cache that dies in the pack from 193 to 34 ms,
and the slowest from 537 to 329, where two plain starts differed by up to 355. But with a sound cache a busy service then got no code at all: three runs of 5,000 requests installed
nothing and took 6.5 to 7.7 s, against over 1,800 methods and 2.8 to 4.2 s. A thread needs a privilege to take its priority back.

**Not tried.** Low priority on threads of their own, for the start alone. A large guest was not timed again.

**Test.** `faults/claims/start-is-late-on-one-core`, which counts CPU time and is expected to fail. `faults/lib/start-delay` measures by the clock.
