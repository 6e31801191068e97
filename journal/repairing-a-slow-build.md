# Repairing a slow build

**The problem.** [Controls](measuring-a-fleet.md) found a slow build, and then nothing happened. Shared code collects no profile, so it stays for good, and [a hand-over](handing-over.md) took only the few methods that stood out.

All runs were on a very busy machine, and every answer was checked. Each row is one run. A speed is of answers for a CPU second, in a pair with a plain JVM on one core. Each row has its own plain JVM, and those differ by some points, so compare within a row.

## Handing all code over

Dropping all code at once, as a revocation does, is a cold start under full load. So `FullHandover` feeds all code to the `Transfer` that moves single methods. Payments had retail traffic, on one core:

| Its seeder saw | Passes | Before, % of plain `java` | After | CPU seconds until done | Of those, the compilers' |
| --- | --- | --- | --- | --- | --- |
| Only quotes | Shared code alone | 88.7 | 92.5, 94.4 | 26 | 2.5 |
| Only quotes | **Then all of C2's code again, through C1** | 91.3 | 101.1, 100.6 | 134 | 15 |
| Gaming traffic | Shared code alone | 100.4 | 97.6, 99.9 | 123 | 14 |
| Gaming traffic | **Then all again, through C1** | 107.3 | 109.0, 108.3 | 239 | 27 |
| Gaming traffic | Then all again, straight to C2 | 101.8 | 104.9, 104.3 | 230 | 26 |
| Retail traffic | **Then all again, through C1** | 106.2 | 104.2, 105.5 | 242 | 27 |

One pass is not enough. Half of a poor seeder's loss is in the instance's own code, which C2 made while the callees were shared, had no profile and could not be inlined. The same befalls a caller that is moved before its callees.
Going straight to C2 in the second pass is as good, but would be a second mechanism, and wrong for code that has no profile yet. [The patch](patches/variants-of-a-full-hand-over.patch) has all three.

The first pass goes in the order of the pack, which is the seeder's hottest first.

### Long cycles

The runs above relied on [the wait of a deep thread](handing-over.md#a-rare-descent), which came after 1,024 levels. A reviewing model's ring of 61 methods overflowed after the hand-over, at 3,000 levels that hot plain `java` serves
(`faults/stack/full-hand-over-changes-answers`).

| Option | Payments' 6,400 pieces of code | Verdict |
| --- | --- | --- |
| Leave the methods of cycles shared, and count a call with over four targets only where C2 has inlined it | At least 166 stay | Built, and dropped. It misses a cycle through such a call. |
| The same with every target that the bytecode allows | About 1,700 stay | Used for a while. A ring that a method handle closes overflowed at 2,000 levels. |
| Let a handle or reflection reach any method | | Not built. Every caller of either would stay, and native code can close a cycle too. |
| **C1's code reports each 32nd call** | None stays | Chosen. It needs no graph, as it looks at the stack itself. |

We had first rejected the last, since C2 takes a profile of 32 calls for none and would not inline the cycle. But that limit is a flag, `ProfileMaturityPercentage`, which the first such wait sets to 0. It stays so, as several threads may wait at once.
Methods that ran only inlined get C1's code at the hand-over too, so that they have a profile by then.

No fixed number of calls is enough. A testing model overflowed the stack with a ring of 1,000 small methods, and with one of 300 whose frames are large in C1's code. So that code now compares the stack's depth at its entry, in five instructions (`DepthChecks`). With a quarter in use, it rounds its counter up and so reports at once.
A report at each call whatever the depth would cost a call into the VM each time, and the graph would miss handles again.

With that, one instance of payments went from 102.6% of plain `java` to **100.7%**, and kept one piece of shared code. Its seeder had seen its kind of traffic. The hand-over took about 380 s of one busy core, 41 of them the compilers', which is half as much again as in the table.
Two earlier runs ended after about 290 CPU seconds, amid the hand-over, and were at 91% then.

The same case found that a hand-over gives C1's code to a method that has run 20 times, with `Unsafe` inlined. That went on after a fault in a mapped file, where plain `java` interprets it and throws at once. The first mapping now discards such code.

## The pace

A move waits until C2's queue is empty, and until the compilers' time is within a quarter of the process's CPU time. So a whole fleet that hears at once needs at most a third more, and an idle instance keeps its code for the traffic to come.
HotSpot counts the compilers' time by the wall clock, so on one busy core they got 11 to 12%.

With 5,000 requests a second on two cores, the p99 of 10 s was 8 to 13 ms before, with a median of 10. In the 23 such spans of the hand-over its median was 13 ms, and the worst was 22. The collector was the serial one.

**On one core it misses the aim of twice the steady p99.** With the same load, which took 0.6 of the core, the p99 was 10 to 46 ms before. During the hand-over its median was about 40 ms, but it was 149 ms at the beginning, and 549 and 576 ms in two of 23 spans.
Our guess is a long compile that takes half of the core. A later run on an overloaded machine fits that: C2 took up to 236 ms of CPU time at a stretch beside the service, while all safepoints together took at most 20 ms in a quarter of a second, and were collections. A lower priority for C2's thread cannot be taken back, and does nothing under a quota.

**A light instance takes long.** Payments needs 130 to 240 CPU seconds, which is over 20 minutes below a fifth of a core.

## The policy

| Option | Verdict |
| --- | --- |
| Seed again, and hand over only if the build stays slow | Not built. Running instances keep their code, so the build always stays slow, and the new code would never be judged. After a rollout there may be no start to seed with, either. |
| **Those with the slow code hand over at once, and only later starts are judged again** | Chosen. |
| Act on one verdict | A 99% interval errs in one of many looks, and a large build gets 1,000 looks a week. So it must stand until the controls have reported anew. In a simulation of ten weeks, a sound build was left alone. |
| Tell instances through the feed | Not built. All would hear at once, and the nodes need an instance's age anyway. |
| **Answer its report** | Chosen. Most of the nodes that answer must agree. |

Any node that has heard enough decides, and stores a note whose number only grows. `reseed` stores the same kind of note. An election's count of rounds leaps to a number that stands for the request, so no second stamp is needed, and a node of cd585b2e reads it as a late round.

**Seeding again did nothing at first, by reading.** A pack has a routine's trusted variant alone, so no later start would have got the new code. What a cohort has published since the request now ranks first.

## A real fleet

A service of 40 loops was seeded with arrays of 1 to 3 elements, and then got 20,000. Seven warm instances and seven controls had 200 to 350 requests a second each, on two cores with three nodes. One node was dead until the verdict.

| Seconds after their start | What happened | Warm, µs for a request | Controls |
| --- | --- | --- | --- |
| 255 | Found slow, at 15.8% (12.0 to 20.7). The driver had about 17%. | 517 to 577 | 80 to 110 |
| 291 | A new start has seeded it again | | |
| 445 | Six later starts | 87 to 118 | 74 to 99 |
| 445 | The first seven, which had handed over 40% of their methods when the run ended | 177 to 327 | |

A second run had a quarter more load, and went on for longer. It was found slow after 254 s, at 14.1% (12.3 to 16.1), and seeded again after 298 s. After 545 s the first seven ran no shared code. Five of them took 82 to 88 µs, and two still 109 and 119. The later starts took 81 to 88, and the controls 80 to 92.
`savings` still showed 29% then, since an instance reports its last settled window until it has a new one.

With less than half of that load there was no verdict after 300 s. A control then used 1.5% of a core, so a few milliseconds of compiling in a window kept it from settling, and the wall clock multiplies those on crowded cores.

## Builds that are too small to measure

They keep their code. With a seeder that had seen the right traffic, or any broad mix, handing over changed the speed by -2 to +3 points, which is within the noise of these runs. It cost 27 CPU seconds of compiling, where plain `java` had needed 17 to 22, and so about all that [a start saves](measuring-a-fleet.md#against-a-load-driver).
It paid only after the seeder of one endpoint, with ten points, which repay their cost in three CPU minutes. A small build that may have such a seeder can be measured with `--controls`. Only payments was tried.
