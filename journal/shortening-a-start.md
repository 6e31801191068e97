# Fifteen variants of a start, side by side

**Method.** One build with a switch for each change ran on an AMD EPYC virtual machine of 32 cores, 24 starts at a time, in six rounds. Each kind of pack had one seeder. Every answer was checked.
Figures are medians in seconds: six starts of each variant on one core, and twelve on two. CPU times are of the first four or five rounds.

The method was poor in two ways. The load came from cold JVMs on eight cores, which likely slowed the time to the last answer for all variants alike. And variants kept their places in the queue, so that the early ones of payments met a busier machine. We leave payments out.

| Service | Variant | First answer | Last answer | C1 | C2 | Our threads |
| --- | --- | --- | --- | --- | --- | --- |
| Quotes beside OpenTelemetry, one core, 12,000 answers | [The pack's order](pack-order.md) alone | 20.6 | 26.0 (24.0 to 28.8) | 2.26 | 6.12 | 2.06 |
| | That, [ahead of the other agent](before-another-agent.md) | 15.0 | 23.8 (20.4 to 26.2) | 1.54 | 3.58 | 2.58 |
| | Those, and [the right of way](right-of-way.md) | 15.4 | 23.8 (19.0 to 27.0) | 1.47 | 3.64 | 2.57 |
| | *All*: those, and [stopgaps](boot-variants.md) | 13.2 | 21.2 (19.7 to 22.9) | 1.33 | 1.15 | 2.41 |
| | All, and a brake that holds for 2 s | 13.0 | 22.4 (20.1 to 23.3) | 1.27 | 0.55 | 2.57 |
| Shop, one core, 10,000 answers | No change | 11.0 | 21.4 (18.8 to 23.9) | 0.96 | 0.76 | 2.66 |
| | The pack's order alone | 10.6 | 20.8 (19.2 to 24.4) | 0.93 | 0.59 | 2.50 |
| | The right of way alone | 11.8 | 21.7 (18.4 to 24.3) | 1.01 | 0.95 | 2.65 |
| | Stopgaps alone | 11.2 | 21.1 (19.8 to 24.7) | 0.89 | 0.60 | 2.58 |
| | All | 10.7 | 21.0 (18.9 to 23.0) | 0.88 | 0.49 | 2.68 |
| | All, and naps at first calls too | 10.9 | 20.7 (19.1 to 23.0) | 0.87 | 0.41 | 2.60 |
| | All, and the brake from a node's first answer | 10.8 | 21.1 (16.4 to 23.0) | 0.87 | 0.33 | 2.79 |
| | All, and a brake that holds for 2 s | 10.9 | 20.3 (18.4 to 24.2) | 0.83 | 0.21 | 2.63 |
| | All, and looks 30 ms apart | 10.5 | 20.8 (18.5 to 23.0) | 0.86 | 0.42 | 2.50 |
| | All, and entries only from 1,500 calls: 12,070 | 11.0 | 21.1 (19.4 to 22.4) | 0.98 | 0.72 | 2.29 |
| Shop, two cores and G1, 16,000 answers | The pack's order alone | 7.1 | 15.7 (14.8 to 17.1) | 0.93 | 0.68 | 2.61 |
| | All | 7.4 | 15.8 (13.6 to 16.9) | 0.85 | 0.53 | 2.55 |
| | All, and C1 braked 3 times in place of 10 | 7.1 | 15.9 (13.9 to 17.2) | 1.04 | 0.56 | 2.56 |

**Kept:** the start ahead of OpenTelemetry, stopgaps and the pack's order. Only the first two gained more than the starts' spread, and only beside that agent.
Both longer brakes would hold the compilers for more than 200 ms after the cache's last progress, and were tried only for the bound. Fewer entries move the agent's time to the compilers.

## What is left of shop's boot

The main thread's 6.3 s in one profile, on one core:

| Part | s |
| --- | --- |
| Parsing and defining classes | 1.6 |
| Resolving, linking and verifying | 0.9 |
| Reading and inflating jars | 0.4 |
| C2's code | 1.2 |
| The interpreter; C1's code | 0.8; 0.4 |
| The rest, in the VM | 1.0 |

So shared code can win about another second there, and only an AOT cache reaches the rest. The agent's own profile stays flat, and we did not make it cheaper.

Two costs are the JVM's own, and flags against them would help plain `java` as much, so we set none. Walking the chains of the table of symbols took 0.84 s. Three full collections for the growth of metaspace took 0.40 s,
and the entry barriers of compiled methods, which such collections arm, 0.18 s.

A cache that dies early in the pack [still delays a start](bugs/bad-cache-delays-a-start.md) as it did. Nothing was tried for that.
