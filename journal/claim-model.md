# The claim model and the ledger

## The problem

A new process gets 3,000 routines of 4,000 claims each. It must check them all, let most of them wait for modules that
are not initialized yet, and discard code inside the very change that breaks a claim. The budget is 150 ms of one core
on a cold JVM. Checking each reference, without watching anything, takes 1,000 ms.

## The design

- **A claim is its bytes.** The ledger knows no kinds. It calls `check`, which returns a verdict and names the facts
  that could change it. Answering and watching are one call, so no remembered verdict lacks its watch.
- **Verdicts only move forward:** not yet, holds, broken. A claim that stops holding is broken even if its value comes
  back. This is what makes the rest cheap: a cursor never has to go back, and a counter never up. The price is that a
  compiler must stop folding a value that has changed once.
- **Three levels:** a verdict for each distinct claim, for each distinct part, and for each ticket. Locally compiled
  sets are interned into a table of the same form, so both kinds of code pass one gate and share their memory.
- **No edges from a claim to its parts.** With no sharing there would be 12 million of them, 48 MB, built on every start
  for breaks that mostly never come.
  - A waiting part is chained to one claim, its first that doesn't hold, and moves on when that one does. (SAT solvers
    watch literals in the same way.)
  - A break sweeps over the parts. Each has a 64-bit signature of the ranges of claim indexes in it, which rules out
    most of them unread. Discarding 1,000 routines takes 1 to 18 ms the first time; with no sharing, where the sweep
    reads all 12 million references, 13 to 45 ms. It pays that on every change that breaks a claim.
  - Parts do list their tickets: about 120,000 edges on Lanternpay. Released tickets leave when a list fills.
- **Verdicts first, listeners after.** A change settles every verdict before anyone is told, broken tickets are told
  first, and listeners never nest. So a listener that submits the next variant can't recurse through 1,000 discards,
  and can't see half of a change.

## Measurements

OpenJDK 17 on a shared AMD EPYC virtual machine, one core. Most runs had the other cores overloaded, and vary by a
fifth or more.

**Real claims.** Warm starts of full Lanternpay (3,650 entries installed, 12.86 million references, 55,500 distinct
claims) spent 78, 82, 83, 88, 104, 110 and 112 ms of the guest thread's CPU in the ledger. The canary took 16.3 s to
compile its 6,109 entries, 185 times the median. Neither figure has the host JVM's compiler threads in it.

**Made-up claims**, as wall time, which does include them. The table is among [the earlier figures](figures-of-one-start.md#validation-by-size). It misses
150 ms: narrowly when all claims hold (83 to 114 ms while the machine was quiet, but 153 to 201 under load), and clearly
when all must wait (263 to 286 ms even when quiet).

| 3,000 x 4,000 at commit d5ede79, quiet machine, five runs each | All hold, ms | All wait first, ms |
| --- | --- | --- |
| Default JVM | 109 to 199 | 201 to 299 |
| `-XX:TieredStopAtLevel=1` | 40 to 43 | 94 to 110 |
| C2 made to give up at once: `-XX:CompileCommand=MaxNodeLimit,*::*,1` | 49 to 79 | 110 to 142 |
| C2 excluded for our packages only, by a directives file | 118 to 148 | 155 to 173 |
| `dontinline` for the ledger | 110 to 129 | 173 to 218 |

We expected the 12 million references to be the cost. They are not: ten times the routines costs half as much again.
The cost is the 60,000 distinct claims, and most of that is the host JVM. Its compile log shows C2 busy for over 100 ms
with the method that admits a claim, decoder inlined, while the guest thread runs profiling code on the other half of
the core. The result arrives when the work is over. The remedy is in the JVM's options, not in the ledger.

## Tried

- **One loop that both reads verdicts and admits new claims** (commit d5ede79). C2 compiled it late, with everything
  inlined. As a leaf method of its own: with no sharing 421 ms against 446 when all hold, 547 against 659 when all
  wait, and a discard in 43 ms against 73 (medians of five). Kept.
- **Stopping at a part's first waiting claim**, and checking the rest only when that one holds. It halves the checks in
  a young process. On Lanternpay the median of seven alternating starts was 81 ms against 88, within the noise; on
  made-up claims that all wait, 210 against 246 and 335 against 444 in two rounds. But a ticket could then say "not
  yet" while a claim behind the waiting one was already false, which hides private facts from the optimizer and the
  true reason from `explain`. Dropped. It was a 12-line patch, and is not in the history.

## How we know that it is right

`LedgerRandomTest` plays random histories of submits, releases and changes, with listeners that do all three from inside
a change, and after every step compares each ticket, and what its listener has heard, with a plain check of each claim.
It runs 400 histories; 30,000 passed once (`-Dhistories=30000`). Three planted bugs each failed it: a sweep that forgets
all but one broken claim, a watch that isn't set again, and pruning of tickets that still wait. A fourth passed, and
showed that the test for out-of-date news which it removed was redundant.

## Limits

- Nothing is freed: a ledger keeps each claim and part that it has checked, and each table that it has opened.
- A claim that stands in two tables, or in a table and in local code, is checked once in each.
- `cpuNanos` uses the wall clock unless it is given another. On one core that also counts other threads' time slices.
  `ThreadMXBean` is exact, but loading it would add to every start.
