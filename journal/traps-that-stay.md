# Traps that never drop their code

**Problem.** After a hand-over, the kernel `Buf` ran at 4% of plain `java` for good, in 4 of 12 instances. `perf` showed the time in deoptimization, and `-Xlog:deoptimization=debug` one trap at every call, with the action `none`.

**Cause.** C2 adds up how often each method that it inlines has lost C2's code, once for each inlined copy. From half of `PerMethodRecompilationCutoff` on, which is 200, it takes the compile for one that keeps failing.
It still leaves out the paths that were never taken, but their traps no longer drop the code. And the VM counts it as a loss whenever a compile takes the place of C2's code, which under plain `java` hardly happens.
The hand-over had just done that to 212 methods.

A seeder replaces code all the time. `-XX:+LogCompilation` showed 362 such traps in one seeder of payments, also in its hottest method `Payments.charge`, and 43 in one of routes. Neither seeder met any.
An instance that took such a path would have gone on in the interpreter each time.

| Option | Result |
| --- | --- |
| **An instance does not count a displacement** | Chosen. The hook was there already. None of the next ten hand-overs of `Buf` was slow. |
| **A seeder lifts the limit** | Chosen, as its real losses add up too, and its code must serve other traffic. The limit for a single instruction stays. |
| An instance lifts the limit too | Not built. It would change for good how the service's own failing compiles end. |
| Refuse an entry with such a trap | Not built. It would cost the largest methods their entries. |

`faults/claims/trap-never-drops-its-code` shows the seeder's half. C2 asks the same question before some of its bets, so a seeder's code may have changed in speed. That was not timed alone.
Nor do we know whether this explains the starts of [the large rollout](rollout-that-seeds-itself.md#what-that-left-open) that never held 90%.

**Wrong guesses.** I first blamed the new guard on `Unsafe`, then a callee that was left in C1's code, and read inlining logs for both. One profile settled it.
