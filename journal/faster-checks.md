# Checks in under 20 minutes

**Problem.** A full run took 47 minutes on 32 cores. It ran the linters, Maven and the fault cases in turn, and the cases eight at a time, in the order of their names.

## Where the time went

| Part | Wall | CPU, in core-minutes |
| --- | --- | --- |
| `mvn verify` at ad5bf258, beside other work | 15.7 min: 8.4 to the last unit test, and 7.3 of integration tests | 81 |
| 511 cases and the linters, summed, in the run of 12 minutes below | 185 min | 212 |

So the cores allow about 9 minutes. An average case keeps little more than one core busy. Maven's time is two chains: modules wait for each other's tests, and the four integration
classes that pin cores take turns.

## Options

| Option | Result |
| --- | --- |
| In turn, eight cases at a time | 47 min |
| More cases at a time, by a fixed number | Ten at a time on eight cores kept all of those busy, and 2 of 399 fixed cases failed. One had a seeder that found the cache away. The other lacked cached code, and we never learned why. |
| **Three lanes, the longest job first, admitted by measured CPU time up to 70% of the cores** | 12.1 min. A first run beside much other work took 15.4. |
| C1 alone for the cases' `javac` | It saved 0.5 to 1 s of CPU in each of two tries, of a case's 25. Not taken. |
| A job for each module's unit tests | Not built. That lane took 11.7 min and is now the longest, so this is the next step. |

No test's limits, timing or workload changed for this.

## Wrong guesses

- We expected to need quiet cores for the tests that pin theirs. They passed without, even with under 5% of the machine idle.
- 70% by each job's mean is not 70%: the machine was mostly 5 to 20% idle, with some other work on it.
- Forty jobs take every port from 16,400 to 32,399. The first run overlapped with other runs' ports, and five cases could not run. One log shows the clash; for four it is inferred.
- A full run makes about 570 threads a second, so with a `pid_max` of 32,768 the ids come round within a minute. One JVM died without a word. The likely cause is a trap of another case
  that signalled an id long dead, so such traps now signal only their own children. We did not try a namespace of ids for each job, since JVMs name files in `/tmp` by their id.

## Cases that watch the clock

Of the 17 fixed cases that could not fail a run, six were rewritten or replaced along with `await` and the store. `faults/unsteady.txt` names a steady test for each of the other eleven.
Only the one for the capability was also run on the commit that had its bug, where it fails.

## At release 0.7

The goal is missed: 1,301 jobs take about 730 core-minutes. Those beside each other would need 21 minutes on 32 cores that never rest, and the cases of `faults/deadlines` need 7 more.

| Option | Result |
| --- | --- |
| **Refresh the costs that were off by a quarter, from the quicker of two runs** | 31.7 minutes in place of 32.6 before the deadlines, in a model of the scheduler. Exact costs would give 31.2. |
| `JOBS=30` | 31 minutes in all, in one run. It passed, but some classes took two to three times as long, and came that much nearer to their limits. |
| Another order of the deadlines | None is shorter. Three cases need all cores, and the longest of the others runs beside the rest. |

Only fewer or smaller jobs would take off much more.
