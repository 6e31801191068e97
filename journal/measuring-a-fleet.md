# Measuring a build in its own fleet

**The problem.** A service beside an APM agent stayed at 75 to 83% of plain `java`, and a poor seeder left one at 74 to 92%. Both reported `warm 1`, and the dashboard multiplied their starts by a number that the user had typed in. Only a comparison with instances that have no shared code can show such a loss.

## Choosing controls

| Option | Why, or why not |
| --- | --- |
| The nodes appoint them | The count is exact. But nodes would have to agree, or to remember across restarts, and each start would need one more request. |
| A fixed share | 2% gives a build of 200 too few, and one of 4,000 three times more than it needs. |
| **A lot, against the size of the crowd** | Chosen. The answer with the pack already tells that size, so no start waits or asks more, and a dead cache makes no control. |

A chance of 8 in N, from 100 instances on, gives 5.5 controls in a rollout of 200, 16.6 in 800 and 29.5 in 4,000. Real JVMs gave 0 controls in 30 starts beside 90 followers, and 7 in 60 beside 105. A control takes code until the whole pack has come, and then drops it. It keeps following, so that `status` and `revoke --expect` count it.

## Reports

Each instance sends its whole state to every node, again and again. So nothing is stored or replicated, a lost report does no harm, and each node can judge alone. Reporting to one node would have left each with a fifth of the controls. 200,000 reports take 37 MB of a node's heap, and judging them as 1,000 builds takes 0.4 s of CPU for each scrape. It took 1.2 s while each instance sorted its own neighbours.

## The unit of work

`TCP_INFO` misses closed connections, and `/proc/net/dev` counts a whole host. The bytes that a process has read include its jars. So the unit is `wchar` of `/proc/self/io`, which also leaves out the agent's own `sendto`.

Against a driver's count of answers, on one mix of traffic and under rates that differed twofold and more:

| Sample | Bytes for a request, from the least to the most among its instances |
| --- | --- |
| Payments, through pipes; 14 instances | 237.2 to 237.4 |
| Quotes, on Netty's native transport; 12 instances | 196.8 to 197.4 |

Instances with different mixes were not tried. They need different cohorts, or `--counter`.

## The statistics

- Pairing each control with the warm instance of the nearest load was dropped before it was built. Among saturated instances the load *is* the speed, so the pairs would hide the very difference. All warm instances within a factor of 1.5 are used instead.
- That factor still hid the worst losses: saturated instances at 60% of the speed were like no control, and 0 of 1,000 such fleets were called slow. So instances that use half a core or more are also alike by their CPU time. That is not so for idler ones, whose CPU time may be a fixed cost that says nothing of their load.
- Yuen's test on trimmed means gives an interval from five values on, and bounds what one lie can do.

In seeded simulations, with loads that differ tenfold, two cohorts, 3% of noise and one host in twenty slower by 30%, these many of 1,000 fleets were called slow:

| True speed | 5 controls | 8 | 16 |
| --- | --- | --- | --- |
| 100% | 0 | 1 | 0 |
| 90% | | | 978 |
| 80% | | 943 | 998 |

The 99% interval held the true speed in 993 of 1,000.

## Against a load driver

After one seeder, six warm instances and six controls shared four cores of a very busy machine. Each had its own fixed rate, from 0.75 to 1.3 times the mean. The driver counted and checked the answers, and read each process's CPU time. This is one run for each service.

| Payments | `savings` | The driver | The driver, against two JVMs of plain `java` |
| --- | --- | --- | --- |
| Steady speed | 100.8% (72.5 to 140.2) | 101.5% | 100.6% |
| CPU seconds saved by a start | 30.2 (-1.7 to 62.0) | 29.8 | 29.0 |

The driver's figures are of the last 135 s, and compare instances of equal rates. The reports were of somewhat earlier windows, and came from five of the controls.

Quotes gave no such comparison. Its cost for a request grew up to threefold during the run, in warm instances and controls alike, for no known cause. The driver kept one connection open throughout. Several instances fell behind their rates, and the verdict was still `unknown` after 14 minutes.

## What went wrong

- At first an instance reported only its latest window. Sending a report made its JVM compile a little, so the next window was not settled, and five controls were seldom settled at once. A settled window now stands until a better one comes.
- Windows first grew by half of the age, so a verdict could come at 2.25 times the age at which compiling ended. They now grow by a quarter.
- A start's loss was cut off at 0. A boot that wrote a large log then seemed to lose nothing in both groups. Left signed, that error cancels.

## What it costs

- A control loses a whole cold start, which is 2% of the starts in a rollout of 800. Processes that end before they settle pay that for nothing.
- HotSpot counts its compilers' time by the wall clock. On overloaded cores that was about five times their CPU time, and five of payments' controls had settled only after 12 minutes.
- With five controls the interval is too wide to show anything but a gross loss.
- A key's holder who makes up many instances can sway a verdict.
- We first called every build `ok` that was not shown to be slow. [A herd of 800](where-the-time-goes.md#fleetwarm-savings-beside-the-lab) that ran at 90% got that word, with an interval of 78 to 102%. Now `ok` needs the whole interval at 90% or above. The hosts differed twofold in speed, and nothing here takes that out yet.
