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

Comparing with the seeder alone misses both cases above. The loop took all the time in its seeder too, and code that lacks a private value is as slow there. So a share of 5% is enough by itself, and the
seeder's heat map lowers that to 2% for code that had a quarter of it or less.

Displacing only the hot method is not enough either. C2 does not inline below a method that has no profile, and shared callees have none. So all that the code has inlined, and its small callees, go to C1 with it. They are displaced
and not discarded, so that no recursion meets the interpreter. A frame that never returns is deoptimized one window later.

Nothing checks afterwards whether the new code is faster. It is what plain `java` would have made, so a needless hand-over loses only the seeder's lead on those methods, and its cost.

## Measured

MEASURED

## Wrong guesses

- *A fifth of the samples is the right share,* as no method below it can take a service under 80%. Among eight kernels in one process, two then stayed at 55 and 70%.
- *A seeder's first 32,000 samples are as good as any.* Shop's were used up while C2 was still at work. Its instances then handed over code whose share in the map was 0. A map is now of the latest samples.

**Not measured.** The cost of a hand-over is estimated from the size of its bytecode, and is not timed. A service with more than eight running threads is sampled in turns.
