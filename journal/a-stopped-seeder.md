# A seeder that is stopped early

**Problem.** A seeder that was stopped after four minutes had left a Spring Boot service losing 14 to 59 s, where others gave 10. And now and then a seeder of payments took four minutes in place of one.

We copied the node's store every few seconds while payments seeded on one core at full load, and timed starts from those copies with `lab compare`, on one core of a busy machine. Every answer was checked. Such a copy is what a killed seeder leaves, and what an early start finds.

| The seeder had got | Entries | A start's loss by its own speed, s | Steady speed, percent of plain `java` |
| --- | --- | --- | --- |
| To two fifths of [its hottest methods](callees-first.md) | 1,163 | 18.6, 20.1, 21.3 | **87.6, 89.2, 90.0** |
| To three quarters | 2,215 | 14.2, 15.3, 16.1 | 99.0, 100.3, 100.8 |
| To about their end | 2,821 | 12.7 | 94.4 |
| A little into the sweep | 3,458 | 6.3 | 95.9 |
| To the end | 6,710 | 3.2, 3.3, 3.9 | 97.4, 98.6, 99.2 |

Plain `java` lost 34 s in one run. So there were two faults. Code from early in the list is worse than none for a long-lived instance. And a start loses twice as much without the sweep's entries, which a busy seeder all but never made.

## Callees without their callers

An instance may not inline a method that has shared code, as that code collects no profile. Callees come first, so an early pack has just what a start's own C2 needs to inline.

| A callee's entry waits for the list's end | Compiled twice | Loss at two fifths, s | Speed at two fifths |
| --- | --- | --- | --- |
| Never | 0 | 18.6, 20.1, 21.3 | 87.6, 89.2, 90.0 |
| If C2 could inline it | 2,800 | 26.0, 27.1, 27.6 | 96.7, 102.7, 105.4 |
| **If it has over 35 bytecodes too,** below which an instance inlines it anyway | 750 | 23.8, 24.0, 24.4 | 97.2, 97.8, 98.4 |

Each row has one seeder. The last two also had receivers by calling context, which we did not separate. But most of their hot code was compiled by the start itself, whose C2 worked for 13 to 15 s against 9. Keeping the entries in memory was not built, as the agent has only 8 MB of the heap. So the seeder drops such code, and compiles it again once the list is through.

**Cost.** A start of payments from such an early pack loses 4 s more, and has that back within a minute. The seeder makes a tenth more compiles, all of them small. Starts from its whole pack lost 3.1, 3.1 and 4.1 s, at 98 to 101%.

**On shop the price is higher.** On one core at full load, its seeder is still amid the list after four minutes, which fits the report. One start from each of two such packs, on a busy machine:

| | Entries | Loss by its own speed, s | Steady speed |
| --- | --- | --- | --- |
| Callees at once | 4,317 | 54 | 93.2 |
| Callees put off | 2,056 | 118 | 98.9 |
| Plain `java` | | 124 | 100 |

So such a pack now does no lasting harm, but hardly helps, and the start has its 64 s back only after about 20 minutes. We kept it because instances mostly live longer, and because a start below 90% never reaches full speed.
Better would be an instance that takes the callees at once, and replaces its own callers when their entries come. [A patch](patches/late-entries.patch) has half of that. It cannot help once the seeder is gone.

An heir puts nothing off. Its list has only methods that were seen to run by themselves. We did not time its early packs.

## The sweep under load

`Pace` paused after each batch, for up to 30 times as long as the batch had taken by the clock. Payments' sweep is 19 s of C2's work, more than its hot methods' 12. Beside busy threads a batch takes longer by the clock, so the pause grew too.
[The replay](one-plan.md) gives these times from the wait's end, on two cores:

| Busy cores | Pauses of up to 30 times, s | **Up to twice,** s |
| --- | --- | --- |
| 0.3 | 41 | 33 |
| 1 | 219 | 46 |
| 2 | 591 | 71 |

The middle row fits the four minutes: payments serves on one thread, and the lab gives a seeder two cores. The lab vouches once the compilers work under 5% of the time. That holds from about 1.1 busy cores on, so a slightly busier seeder was done after one minute. We did not catch a real one in the act.

On one core at full load, a real sweep now took 71 s, and 93 s beside other work. Before, it had made about 17 entries a second, with 3,000 to go, until the lab vouched.

**Cost.** The seeder spends the same processor time, but sooner. By arithmetic, a sweep takes a sixth of a core that one thread keeps busy, so a pod of one core falls behind above 83% of its capacity. We did not measure its latency.
Lukewarm methods are compiled from younger profiles, as they always were beside a calm service. The lab can no longer tell a sweep by idle compilers, so the seeder says when it begins, and the lab vouches 40 s later at most.

## Not run

The Spring Boot service of the report, quotes, and shop's sweep. Starts on other traffic than the seeder's kind. A fleet, whose early starts also meet the later entries.

## Since then

The seeder no longer puts callees off. [An instance profiles them first.](half-made-packs.md)
