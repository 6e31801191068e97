# After the wait, callees are compiled before their callers

**Problem.** [The order of compiles](a-seeder-under-traffic.md#the-order-of-compiles-is-worth-four-points) had been worth four points, so a strict order promised more speed. And a seeder under traffic still fell much further behind than plain `java`.

The wait was not the cause of the second. On one core it lasts about eight seconds, in which a seeder serves more than plain `java` does, as C2 takes nothing. But after nine seconds of C2's work, plain `java` served 1,700 to 2,400 requests a second, and the seeder about 1,100.
The JVM prefers large methods with loops. After a wait all of those are hot at once, and each inlines everything below it.

## The design

`seeder/Ascent` lists the methods with 5,000 calls, the most called first, and puts before each the callees that it calls often. `CallGraph` reads those from the linked calls and the profiled receivers. A method goes to C2 once its callees have left the queue.
Meanwhile the hook of `FullProfiles` keeps the JVM from queueing others. So a loop that never returns gets its code only afterwards. If the seeder stops, that hook now turns itself off.

## What it gains

Payments had two cores and 2,400 requests a second, on a machine that ran nothing else, with every answer checked. Each row has five seeders, whose starts shared five twins. Differences of under a point are noise. [The patch](patches/variants-of-a-seeder.patch) has all variants.

| Order | Speed, percent of plain `java` | Done, s | Compilers, CPU s | Pack, MB |
| --- | --- | --- | --- | --- |
| The JVM's | 102.5 | 106 | 51 | 11.1 |
| **Callees first** | 102.6 | 90 | 44 | 10.3 |
| That, with `InlineSmallCode=4000` | 101.1 | 103 | 53 | 11.9 |
| The JVM's, and methods that get no calls inline little, as [in an heir](inheriting-profiles.md) | 103.0 | 94 | 43 | 9.4 |
| Callees first, and that | 103.1 | 83 | 40 | 9.5 |
| The same, from 1,000 calls on | 100.1 | 70 | 35 | 9.6 |

The last row compiles from thin profiles. The two before it were not kept for first releases: other traffic than the seeder's would run that poorer code, and we have not timed that.

In that run a start lost 2.6 s with callees first, and 2.4 s without, but its seeders were ended before they had a heat map. With one, on one core of a busy machine, seven starts each lost a median of 3.2 s against 3.4 s, at 99.9% against 100.2%.

A script sent payments 1,500 requests a second on one core, from its first answer on, and timed each from when it was due. All runs gave the same answers. The machine was busy with the runs above.

| | p99 of the first minute, s | Median | First answer, s |
| --- | --- | --- | --- |
| Plain `java` | 9.9, 9.9, 10.8, 10.9, 11.2, 11.4 | 10.8 | 2.9 |
| A seeder, in the JVM's order | 10.9, 13.0, 13.6, 18.0, 25.7, 27.0 | 15.8 | 3.4 |
| A seeder, callees first | 9.4, 10.0, 11.0, 11.3, 13.1, 14.2 | 11.2 | 3.6 |
| An heir | 8.4, 9.3, 9.6 | 9.3 | 5.5 |

The three worst runs were at one time, so the machine may have had a part in them.

Shop ran once in each order, on one core of a busy machine at 500 requests a second. It held that rate from second 130 in place of 170, and plain `java` from 140. Its starts ran at 102.6% against 102.0%.
Neither seeder was done after 20 minutes, since that load leaves the sweep a thirtieth of the time. They had 15,319 entries against 8,935.

This is no bound. While it waits, a seeder still serves no more than C1's profiling code can. One that gave way would publish [worse code](profile-first.md) for the whole fleet, so we did not build that.

## The order has no more speed to give

Callers first lose four points, and a strict order gains nothing over a rough one. C2's log says why. Weighted by the time in each compiled method, 88% of the calls are inlined already.
Of the others, half go to large code, a third through a table and a tenth to native methods. One call in 500 is lost to an exhausted budget.

These were tried on heirs, against 99.3:

| Change | Speed |
| --- | --- |
| `InlineSmallCode=1500` | 98.4 |
| `MaxInlineSize=70` and `FreqInlineSize=600` | 100.4, with a ninth more code |
| `LoopMaxUnroll=4` | 100.2 |
| Large methods only within 3,000 bytecodes and ten levels | 97.9 against 100.6, once, on a busy machine |

A warm payments spends 77% of its time in C2's code, 7% in stubs and 6% in the VM. Its hot code has 2.8 MB.

## Wrong guesses

- *Large compiles run out of budget, and then call even getters.* They hardly do.
- *A seeder's latency comes from the wait.* For payments it came from the half minute after it.

[Later](real-callers.md), estimated sizes replaced this order.
