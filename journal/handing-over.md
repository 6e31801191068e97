# Handing the worst code to an instance's own C2

**Problem.** Shared code collects no profile, so it is never compiled again. With other traffic than its seeder's, one loop ran at 7% of plain `java`'s speed for good. Code that needs a private value folded stayed at 30 to 55%.
Handing over all hot methods had been tried, and cost more than the start saves.

## Finding where the time goes

| Option | Verdict |
| --- | --- |
| `perf_event_open` | Containers and systemd's filter forbid it. |
| A profiling timer and its signal | The service's own profiler needs both, and a signal interrupts system calls. |
| Arm a thread's poll, and read where it stopped | The cheapest, but it gives no caller. In the loop above all polls are at the returns of three tiny methods. |
| Arm the entry barriers, and see which have been disarmed | It tells what ran, and not for how long. |
| **An asynchronous handshake** | Chosen. The thread walks five compiled frames by their sizes, and nobody waits. |

A sample is taken at the next poll, so it may go to a neighbour of the code that took the time. That matters little, since small callees count for their callers.

## What is handed over

Comparing with the seeder alone misses both cases above. The loop took all the time in its seeder too, and code that lacks a private value is as slow there. So there are three rules:

| Code stands out with | Why |
| --- | --- |
| A fifth of the samples | However slow code with less is, it alone leaves a service at 80%. |
| 4% more than one and a half times its share in the seeder's heat map | Other traffic. A build without a map counts all shares as 0. |
| 2%, if its bytecode is dense in boxing, private numbers or reflection | A seeder may not optimize those. |

The simpler rule, 5% for any code, was on for a while. It made every slow kernel but two as fast as plain `java`'s. But payments then handed over two to four groups of H2's methods in its first minutes, each of which changed
the shares of their callers. In nine pairs with instances that handed nothing over, it ran at 98.8%, from 96.6 to 99.6.

Displacing only the hot method is not enough either. C2 does not inline below a method that has no profile, and shared callees have none. So all that the code has inlined, and its small callees, go to C1 with it. They are displaced
and not discarded, so that no recursion meets the interpreter. A frame that never returns is deoptimized one window later.

C1's frames are larger than C2's, though. A reviewing model wrote a recursion of 28,000 levels that took 32 bytes for each in C2's code and over 256 in C1's, and it overflowed at the hand-over
(`faults/stack/handed-over-recursion-overflows`). Now a group stays as it is if its bytecode has a cycle of calls, or a sample shows it in two frames. One deep stack in C2's code ends all hand-overs. This costs recursive code
its cure, and wrappers count as recursive. It is no proof: a cycle through other methods that is deep only now and then can escape all three.

## Small shares

With all 43 kernels in one JVM, each of the three with other traffic has 5 to 7% of the time, against 1 to 2% in its seeder. That is right at the second rule's limit. One set of runs handed nothing over, and a later one nearly all.
We could not repeat the first. But sampling was charged by the clock, so on a busy machine it could use up the budget, and put off the next window by minutes. It is now charged by the thread's CPU time.

| Change | Why |
| --- | --- |
| `Excesses` sums, over windows, each code's samples beyond twice its seeder's share plus 0.4% | More samples in a window would cost every instance. A sum costs nothing, and finds 1% against 0.2% in a few minutes. |
| A group that only lacks budget gets a window as soon as that has grown | Reflect had waited 27 s, and so missed the minute in one run of two. |
| A byte of bytecode counts 35 µs in place of 60 | A seeder's C2 took 22 µs for each, and C1 took 4. |
| `Results` compares the share of the new code with the old one's | Each hand-over that gains under a quarter doubles the 0.4%. |

Samples cannot tell slower code from code that is called more, nor see a loss of a few percent. So nothing is taken back: the new code is what plain `java` would have made, and a futile hand-over only makes the next one rarer.
A real gain can pass for futile when much else gets faster at once. Of 41 starts of payments with its seeder's kind of traffic, none handed anything over in its first half minute.

With these changes, the three kernels ran at 95 to 119% among all 43 in one run, and BoxSum, Modulo, Optionals, Proxied and Reflect at 93% or more. A run with only the sum and the check had all eight at 90% or more.
**A third run missed the minute,** with 9 to 24% for the three. It had the lowest priority on a crowded core, and had handed over 40 methods by its end, against the first run's 56. Our guess is that its windows were too thin,
since one ends after 2,048 ticks however few samples came. Pacing the ticks by the samples is the next thing to try. Buf stayed at 60 to 81%, and BoxMap and Plus were near 80.

## Measured

On a busy machine. The loop of `faults/lib/other-traffic` went from 7 to 100% of plain `java` within 15 s, in one run. Sampling took 47 ms of that by our own count.

`lab kernels java --seeders 2 --warm-up-seconds 60` runs 43 kernels in one JVM, and checks every answer. In percent of plain `java`:

| Kernel | Not handed over | Now |
| --- | --- | --- |
| OtherBranch, OtherLength, OtherType | 23, 9, 12 | 98, 100, 100 |
| Reflect | 27 | 107 |
| The slowest that remain: BoxMap, Plus, Locals | | 77 (64 and 89), 84, 85 |

So BoxMap misses the gate of 80. Chars ran at 36 in other runs; it is not understood. Two instances of payments with a heat map handed nothing over in their first 55 s, and sampled for 59 and 70 ms.

## Twelve new kernels

At bb0f111d only `Buf` was below 80% among the 43, with 65 (two seeders). Then twelve kernels were added that nothing had been tuned to. Nine ran at 87% or more. `Composed` ran at 25, `Settings` at 75 and `Windows` at 77.
The changes below were made for them, so they are no longer untuned. All figures are percent of plain `java` for two seeders each, with all 55 kernels in one JVM on a busy machine.

| Change | What it mended |
| --- | --- |
| Handicaps are looked for from 0.8% of four windows together, and ask whether a static was really folded | `Windows`, which had 1.6% of the time and a private `long` |
| A static lambda or record is a handicap, as C2 trusts their fields | `Settings` |
| Handicapped code may have a short cycle in its bytecode | `Composed`, where `andThen` seems to call itself, and `Buf`, whose buffers can wrap each other |
| A large callee counts for its only caller, even if that has no sample of its own | `BoxMap`, which ran at 65 to 84 before, and at 80 or more since |
| A group that waits for the budget needs no further window | Sampling fell from about 240 to 100 to 200 ms in 80 s. |
| Inlined methods get C1's code before their caller does | A caller had reached C2 first, and then ran at 40% of its shared code's speed. |
| [A displacement is no failure](traps-that-stay.md) | `Buf` had come out at 4%. |

**`Buf` misses the minute.** A private offset is a handicap now, and once handed over it runs at 85 to 106%. But its 212 methods cost about 310 ms, so with all the others a budget of 1% reaches it after about 75 s of CPU time.
At 62b72465 it ran at 66, 57 and 65% after one minute, and at 84 and 101% after two. `BoxMap` ran at 111, 77 and 77%, and then at 120 and 116%. No other kernel was below 85% with any of those seeders.

| Option | Result |
| --- | --- |
| Keep the inlined methods from C2 until their caller is compiled | [Built](patches/hand-over-leader-first.patch), and dropped. C2 made 90 and 97 compiles with it, and 85 and 89 without. |
| Fold an offset that is either fixed or -1 | Not built. [It can show a setting.](fixed-handles.md#what-it-costs) |
| Have C2 guess the offset from the object's class, and test it | Not built. It needs a class with one such field, and a wrong guess would show in the next compile. |
| Hand over all that has 1% of the time | Not built. The kernels alone would need three minutes' budget, and services would lose their seeder's better code. |

**What failed.** For a while `OtherBranch` stayed at 25% with every seeder. Its small callee fitted the budget first, and the local caller then had nothing left to hand over.

**On services.** One instance of payments handed over one group of 26 methods in 70 s. One of routes handed over five, none for a handicap: two methods have a fifth of the time each, and the first hand-over shifted the
shares of others. The largest has a cycle, so I allowed those only for handicapped code. A timing against the build before ran out of time without a row. Whether routes keeps its seeder's gain after its first minute is not known.

## A rare descent

The three tests for recursions miss a cycle that leads through other methods and is seldom deep. `faults/stack/rare-descent-meets-a-hand-over` descends 7,000 levels just when C1's code has gone in. That overflowed,
where warm plain `java` serves 10,000.

| Option | Result |
| --- | --- |
| Put the shared code back | Not built. The VM has dropped it, and its entry may be freed. |
| Hand over nothing that calls other code | Not built. It would leave almost nothing. |
| **A deep thread waits for C2** | Chosen. C1's code reports every 1,024 calls, which is also what a profile needs. `install/Descents` holds the thread there, for 10 s at most. |

So a hand-over adds at most a 16th of the stack and 1,024 levels of C1's frames, once for each method. A doubled stack has that to spare for up to 900 bytes a level. Under plain `java` the same method runs in C1's
frames for at least 5,000 calls, on half the stack and with no such bound. The difference is when: early there, and at any time here.

## Wrong guesses

- *A fifth of the samples is enough by itself.* Among eight kernels in one process, two then stayed at 55 and 70%.
- *The rule of 5% costs payments three points.* That run had caught the compiles themselves.
- *The code that stands out is the code to hand over.* In OtherBranch it was a shared callee, whose caller had lost its shared code and been compiled locally without inlining it. Such a caller now goes with it.
- *An interface call may reach any method of its name.* `Method.invoke` then counted as a recursion. A final class that lacks the interface is now ruled out.
- *A seeder's first 32,000 samples are as good as any.* Shop's were used up while C2 was still at work. Its instances then handed over code whose share in the map was 0. A map is now of the latest samples.

**Not measured.** The cost of a hand-over is estimated from the size of its bytecode, and is not timed. A service with more than eight running threads is sampled in turns.
