# Waiting for initializers, or variants with barriers

**Chosen:** waiting. An entry goes in when the modules that it claims are initialized, and until then its routine is
interpreted. The other design is commit 279ed9b.

## The problem

A Lanternpay flow folds the constants of about 39 modules, and a new process has initialized none. We expected most of
the 3,000 flows to be interpreted at first, at an eighth of the speed or less.

## The other design

For code that claims the initialization of any module but its own, the publisher also compiles a *stand-in*. It has a
barrier before the use of each other module, and so folds none of their statics. An instance installs it when the real
entry has to wait, and swaps it out when that entry holds. Running frames finish in the stand-in. Two forms were built:
one that inlines as usual, and a plain one that inlines nothing.

## Figures

Full size, one core of a shared AMD EPYC machine with 32, OpenJDK 17, load average 15 to 100. Each design has its own
canary and nodes, their starts alternate, and every answer is checked.

`fleetwarm lab bench --service S --barriers --warm-starts 5 --warm-seconds 8`, and `-Dfleetwarm.plainStandIns=true` in
`conf/instance.options` for the plain form.

| Lost capacity, s | Waiting | Stand-ins |
| --- | --- | --- |
| Lanternpay, inlining | 3.32, 3.91, 2.14, 2.17, 2.24 | 4.23, 3.91, 4.73, 3.86, 4.32 |
| Lanternpay, plain | 2.30, 1.81, 1.69, 3.04, 2.27 | 1.82, 1.60, 1.83, 2.47, 4.34 |
| Marketstall, inlining | 1.73, 1.54, 1.68, 2.27, 1.29 | 7.30, 1.50, 1.16, 1.66, 1.72 |
| Tidegauge | 0.59, 1.86, 2.92, 1.11, 1.54 | 0.98, 0.94, 2.20, 1.03, 0.81 |

A Tidegauge routine claims only its own module, so it gets no stand-in. That row compares a design with itself, and shows
the noise. So a throwaway script also timed 15 pairs of short starts, from the launch to answer 100,000, on one node:

| Stand-ins over waiting | Median | Range |
| --- | --- | --- |
| Lanternpay, inlining | 1.83 | 1.54-2.39 |
| Lanternpay, plain | 1.14 | 0.72-1.44 |
| Marketstall, inlining | 1.44 | 1.22-1.89 |
| Tidegauge (no difference) | 0.92 | 0.65-1.21 |

The plain form is within the noise: ahead by the first table's median, behind by its mean and by the pairs. The counts,
from the runs of the first table, decide:

| Waiting / stand-ins | Pack, MB | Canary: entries | Canary: compile CPU, s | Entries that ever wait | Stand-ins installed |
| --- | --- | --- | --- | --- | --- |
| Lanternpay, inlining | 2.0 / 35.1 | 6,431 / 9,482 | 16.6 / 27.2 | 58 / 12 | 9 |
| Lanternpay, plain | 2.0 / 5.1 | 6,243 / 9,683 | 18.1 / 18.6 | 60 / 63 | 61 |
| Marketstall, inlining | 2.0 / 2.4 | 9,614 / 18,600 | 2.7 / 3.6 | 0 / 81 | 7 |
| Tidegauge | 0.4 / 0.4 | 3,004 / 3,004 | 0.9 / 0.7 | 0 / 0 | 0 |

## Why waiting wins

**Our guess was wrong: hardly anything waits.** An entry is checked at its routine's first call, not when it arrives. Flows
share their policies, so the first few dozen flows initialize nearly all of them, some before the pack is in. Of 3,800
entries about 60 ever wait. The 55 plain stand-ins that were replaced had served 283 calls between them. For that the
canary published 3,400 more entries, and the pack grew by 3 MB.

What those calls cost is the initializers, and a barrier runs them too.

Without folding, inlined policies do not shrink to constants. Hence the 35 MB.

## What the comparison leaves out

- Nodes take a stand-in for one more variant. They may send it before the real entry, and they drop it from the pack once
  the real one is trusted. In the paired runs of the plain form the median pack was back at 2.1 MB. On Marketstall,
  instances compiled about 100 routines where waiting ones compiled 7. Teaching the nodes about stand-ins could cut such
  costs, but not raise the gain above a few hundred calls.
- A third form could fold constants *and* have barriers, under claims of the form "once initialized, the value is 5".
  It was not built, as the same bound applies.
- A stand-in whose real entry waits for good is never replaced, since optimized code reports no heat. Six were still
  installed at the end of a plain run. With waiting, such a routine grows hot and is compiled locally.

The trade-off deserves a second look for a service whose hot routines each claim their own modules and reach them only
after many calls. None of the three samples is like that.
