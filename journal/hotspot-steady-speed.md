# Shared code is slower than C2's

The start works: the payments sample reaches its own steady speed after losing 6 to 8 s, where plain JDK 25 loses 20 to 30. But that
steady speed is about three quarters of C2's, so by the project's yardstick it never reaches full speed. This page has what was tried. None of
it closed the gap.

## How it was measured

A warm instance shared one core with a plain one that had run for two minutes, and each was counted in requests per CPU-second. Two plain
instances measured so came out within 3% of each other. The machine was very busy, and the ratio for one and the same warm process moved between
about 63% and 77% for ten seconds at a time, while the plain twin went from 8,000 to 11,000 requests a second. I think that the other
thread of the core was busy or idle, and that Graal's code, with more instructions, suffers more from it. So differences of under ten points
below mean nothing. Each row is one run, on payments with the serial collector.

| Code | Of C2's speed | Pack |
| --- | --- | --- |
| Graal as the VM's own JIT, with nothing of ours, at a quiet time | 82 to 86% | |
| Ours, with Graal's inliner | 57 to 78% over a dozen runs | 4.9 MB |
| The same with `--public '*'` and no initialization checks to speak of | 70%, beside 65% without | 4.9 MB |
| The same without loop peeling and unswitching | 57% | 4.8 MB |
| The same on profiles twenty times as long | 62% | 5.0 MB |
| The same with prefetching at allocations, which Graal leaves out for the serial collector | 65% | 4.9 MB |
| Our own inliner, top-down and by frequency (4310be2, removed in bf99b33) | 61 to 66% | 13 to 24 MB |

## What the profiles say

The loss is spread evenly. Both spend about 77% of their time in optimized code, allocate the same, and touch about 7,000 lines of code.
Time in the VM and the kernel is the same for each request. In the machine code, Graal spills more, tests for null with loads of its own,
and compares classes as 64-bit pointers where it has more than one to choose from. Calls through tables cost 4.5%, against 7.6% in C2's code.

## Wrong guesses

- **That Graal's sparing inliner was the cause.** The top-down one doubled the seeder's time and tripled the pack, for nothing that could be
  measured. A seeder has the time, but a large graph also gives a linear-scan allocator more to spill.
- **That discarded code was the cause.** 160 of 4,900 methods lost their code on a path that only a young process takes, and C2 then compiled
  them with no profile for their callees. Exits now leave the code in place (`Exits`), which brought that to about 30 and C2's time from
  2.0 to 1.5 s. Steady speed hardly moved.
- **That any reason lets the VM count exits.** For reasons that it does not record by instruction it discards the code at the first one,
  whatever the action says.

On a quiet machine the three samples came out at 78%, 85% and 95%: see [the figures](figures-of-one-start.md#the-stock-jvm-on-graals-code).

## Lanternpay has two problems of its own

One run each, seeded for 70 s, on one core of a busy machine, in thousand requests a second:

| Seeder | Peak, after 6 to 10 s | After 20 s |
| --- | --- | --- |
| As it is | 141 | about 58 |
| With `--public 'lanternpay.*'` | 220 | about 80 |

Its policies are statics read from settings, so they are private and nothing folds. And both runs fall after about a million requests, as the
prototype's did. I think that the rare flows then reach C1's threshold of 200 calls, while the seeder, which waits for 1,000, had not
compiled them. Its share of saved methods cannot see that, so `await` passes too early on a service with a long tail.

## What is left to try

Even with nothing lost to claims, Graal is under the 90% that counts as full speed on this service. So better code has to beat Graal's own
JIT, or C2 has to take over.

- **Handing over to C2** is not built. Simply discarding shared code bit by bit would cost all of C2's 12 s again, and by my estimate lose about
  as much in total as a plain start, only later. C2 also needs profiles of the callees, which shared code does not collect.
- **Sending profiles for the hottest methods** would let C2 compile just those. In C2's steady state 600 methods take 99% of the time in
  optimized code, of some 5,000 that are hot in a start.
- Relocated vtable offsets, and folding the final fields that stock Graal trusts and C2 does not, are the known differences from Graal's own JIT.
