# Figures of earlier releases

## At 4bf5a5c8

The lab then had [faults that touch these figures](judging-a-change.md#fitting-all-rows-into-an-hour).

*Old* is ad5bf258. *New* is 4bf5a5c8 for starts, and 9eb710e6 for kernels. All ran on Temurin 25.0.3 with `-Xmx512m`, and every JVM, plain ones too, had transparent huge pages. Every answer of each start and seeder that counts here matched plain `java`'s.
[The lab's page](../lab/README.md#judging-a-change) defines the terms.

### One start

These are from two runs on an AMD EPYC virtual machine of 32 cores, of which 29 were for the services. In each, the versions took turns. A row has three seeders on two cores each, and two starts from each seeder,
which then shared a core with one of two plain twins for 8 s or more. The time ran out when the new version had only **two starts from one seeder** of payments in each shape, and four starts of the small routes.

```sh
fleetwarm lab compare --cores 3-31 --shapes small,usual --variant new --variant 'aot aot' --variant 'old ../old' --starts 2 --twins 2 --pair-seconds 8 --within 755 \
  --time-plain='payments|routes|documents' --floor --latency 20 --services shop,documents,payments,routes --skip 'usual|(documents|routes) .* aot'
  # and with: --services shop,quotes_otel,payments,routes --skip 'shop small|otel usual|(payments|routes) small|(shop|otel|routes) .* aot'
```

The machine lacked `wrk`, so the latency runs over HTTP failed, and the lab's table voided the rows of shop and quotes. Their figures come from the line that it prints for each checked start. A dash is a figure that we do not have.

Steady speed and resident memory are in percent of plain `java`'s. The speed is the mean of the pairs, with their range.

| Service | Shape | Speed, old | Speed, new | Starts below 90%, old; new | Memory, old; new |
| --- | --- | --- | --- | --- | --- |
| Payments | Small | 88.8 (88 to 90) | 100.6 (99 to 103) | 6; 0 | 94; 94 |
| Payments | Usual | 91.7 (89 to 95) | 108.3 (107 to 110) | 2; 0 | 93; 93 |
| Shop | Small | 90.2 (88 to 93) | 98.9 (97 to 100) | 3; 0 | - |
| Shop | Usual | 91.5 (90 to 94) | 100.1 (98 to 103) | 1; 0 | - |
| Routes | Small | 99.1 (97 to 101) | 106.4 (104 to 109) | 0; 0 | 95; 93 |
| Routes | Usual | 99.1 (96 to 103) | 102.9 (101 to 105) | 0; 0 | 97; 69 |
| Documents | Small | 92.3 (85 to 100) | 107.1 (102 to 115) | 2; 0 | 97; 93 |
| Quotes beside OpenTelemetry | Small | 81.6 (80 to 86) | 99.0 (93 to 104) | 6; 0 | - |

Lost capacity is in seconds, by each start's own steady speed, which forgives the old version's slower code. It is the greater of the two middle starts, with the range. The last three columns are old; new.
The old version lost 9 to 44% more here than in the journal's runs, so compare seconds only within this page.

| Service | Shape | Lost, old | Lost, new | Of old | First answer (s) | Pack (MB) | Seeding (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 8.4 (6.4 to 9.7) | 4.6 (4.3 to 4.6) | 54% | 4.5; 3.7 | 4.5; 10.7 | 90; **422** |
| Payments | Usual | 4.5 (4.2 to 4.7) | 2.5 (2.4 to 2.5) | 57% | 2.8; 2.2 | 4.6; 11.0 | 84; 78 |
| Shop | Small | 31.8 (29.5 to 33.2) | 17.9 (16.4 to 20.1) | 56% | - | - | - |
| Shop | Usual | 15.1 (13.5 to 16.0) | 11.7 (10.4 to 14.9) | **78%** | - | - | - |
| Routes | Small | 4.5 (3.4 to 5.9) | 3.4 (2.8 to 4.2) | **76%** | 2.0; 2.2 | 1.5; 3.7 | 32; 29 |
| Routes | Usual | 1.7 (1.6 to 1.9) | 1.5 (1.4 to 1.8) | **89%** | 1.2; 1.2 | 1.6; 3.9 | 24; 26 |
| Documents | Small | 8.1 (6.8 to 9.9) | 5.3 (4.2 to 5.8) | 65% | 2.3; 2.6 | 9.7; 17.1 | 407; 579 |
| Quotes beside OpenTelemetry | Small | 44.2 (36.3 to 55.7) | 22.3 (18.5 to 23.9) | 51% | - | - | - |

The 78 s are those of the one seeder in that row that finished. Most of the new version's seeders of payments took seven minutes or did not finish, for a cause that is not known.
That commit still stored profiles by default, and its seeders profiled each method until C2 took it. Without both, on another machine, four seeders took 66 to 74 s on two cores, and three took 106 to 115 s on one.

The next table goes by plain `java`'s speed, except for the ratio to the floor. Each floor and p99 is from one to three further starts, which ran last, on a less busy machine. The p99 is that of the first minute at a fifth of full speed.

| Service | Shape | Lost, plain | Times less, new | Floor (s) | Times the floor | p99 (ms): plain; old; new |
| --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 51.2 | 11.2 | - | - | 13,752; -; - |
| Payments | Usual | 15.4 | 6.3 | 2.1 | 1.2 | 1,179; 433; 12 |
| Shop | Small | - | - | 6.7 | 2.7 | - |
| Shop | Usual | - | - | 7.2 | 1.6 | - |
| Routes | Small | 18.0 | 5.9 | 0.8 | 4.1 | - |
| Routes | Usual | 4.4 | 2.9 | 0.7 | 2.1 | 341; -; - |
| Documents | Small | 75.9 | 15.1 | 2.0 | 2.7 | 4,817; -; - |
| Quotes beside OpenTelemetry | Small | - | - | 7.1 | 3.1 | - |

Parcels was not run. OpenTelemetry's agent was named on the command line, where its own start [gets shared code](../hotspot/README.md).

### With an AOT cache

Each seeder trained [its own cache](../docs/aot.md), in the same runs. The fetch is not counted: one took 0.9 s, which is more than it saves payments. Plain `java` had the JDK's own cache, with profiles.
Both losses go by a start's own speed.

| Service | Shape | Starts | Lost | Of old without one | First answer (s) | Speed | Plain with a cache: lost; first answer; speed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 4 | 4.5 (4.4 to 4.8) | 54% | 3.1 | 103.2 | 48.2; 3.5; 88.6 |
| Payments | Usual | 2 | 2.0 (1.7 to 2.0) | 45% | 1.6 | 106.8 | 15.4; 1.6; 92.4 |
| Shop | Small | **None** within the time | | | | | |

At 5c22805e, on a machine that was less than half as busy, four small starts from one seeder of the extracted shop lost 6.7 to 8.3 s with its cache. One start of the fat jar without a cache lost 10.8.
Beside OpenTelemetry's agent a cache [saves next to nothing](aot-cache-from-a-list.md#beside-another-agent).

### Kernels

In percent of plain `java`, as the mean of three seeders, by `fleetwarm lab kernels java --warm-up-seconds 60` on a busy shared machine. The old version ran after the new one. All 43 kernels share one JVM,
so none takes enough of its time to be handed to the instance's own C2. The table has those below 80% in either version; the other 26 run at 91% or more in the new one.

| Kernel | Old | New | Kernel | Old | New |
| --- | --- | --- | --- | --- | --- |
| `FarNpe` | 3 | 102 | `BoxMap` | 112 | **77** |
| `NewArray` | 5 | 89 | `Optionals` | 74 | **76** |
| `Sort` | 20 | 103 | `Modulo` | 47 | **45** |
| `Buf` | 30 | 94 | `BoxSum` | 39 | **41** |
| `Builder` | 45 | 94 | `OtherBranch` | 27 | **29** |
| `Concurrent` | 67 | 98 | `Reflect` | 32 | **27** |
| `Jc` | 73 | 93 | `Proxied` | 24 | **23** |
| `Plus` | 56 | **78** | `OtherType` | 13 | **13** |
| | | | `OtherLength` | 10 | **10** |

With only the three kernels of other traffic in the JVM, the new version runs them at 101 to 104%. The old one runs two of them at 99 and 100% then, and `OtherLength` at 100, 11 and 9%.
Of the 18 kernels that nothing had been tuned to, three were slow when first timed: `Reflect`, `Proxied` and `Optionals`.

### A dead cache

How much later the first answer of a small HTTP service comes on one core than a plain start's, which takes 814 to 945 ms. Each cell has the range of three runs of
`faults/lib/start-delay/run.sh ./fleetwarm 112` at 5820340d, in ms. They alternated with the old version's, which are in brackets.

| Cache | Median delay | Its p99, less plain's p99 | The p99 of the delay within a round |
| --- | --- | --- | --- |
| None: plain `java` again | -2 to 1 | -10 to 13 | 202 to 283 |
| Dead | 33 to 53 (56 to 81) | 43 to 107 (45 to 100) | 234 to 346 |
| Silent | 34 to 44 (53 to 69) | 16 to 84 (38 to 104) | 193 to 357 |
| Dies after 100 KB of the pack | 115 to 155 (137 to 151) | 100 to 183 (149 to 222) | 312 to 442 (369 to 519) |
| Dies after 1 MB | 62 to 88 (195 to 216) | 86 to 155 (239 to 396) | 237 to 403 (474 to 650) |

On the small runtime the three are 11 to 18, 17 to 33 and 39 to 61 ms, for every kind. [The journal](bugs/bad-cache-delays-a-start.md) has the runs.

## Before seeders profiled first

The figures from here on stood in [the manual](../docs/figures.md) until the seeder began to profile first. "This release" and "today" mean dad054ef. No JVM had huge pages.

## This release

Payments alone, at dad054ef, with Temurin 25.0.3 and the serial collector. Each start had one core of an AMD EPYC virtual machine of 32. Four of the commands below ran at once, each on its own
eight cores, and runs of the two commits alternated. A seeder's figure is from five starts, and every answer matched plain `java`'s.

```sh
fleetwarm lab bench java --service payments --cores 3-7 --at-once 5 --spare-cores 0-2 --steady --pair-seconds 15 --reseed
```

| | Seeders | Steady speed, of plain `java`'s | Range | Seconds lost, by its own speed | Range |
| --- | --- | --- | --- | --- | --- |
| ad5bf258 | 12 | 88.6% | 86.8 to 90.8 | 8.7 | 6.8 to 10.5 |
| dad054ef | 6 | **85.2%** | 83.2 to 86.3 | 6.1 | 5.8 to 6.6 |

Both stay below 90% of plain `java`'s speed, so by that measure their loss is infinite. In two runs of one such command without `--steady`, plain `java` lost a median of 29.2 and 29.6 s.
[The journal](cost-of-the-redesigns.md) has each run.

## The release before

At b3f7065: one run of five plain and five warm starts, each on one core of an AMD EPYC virtual machine of 32, with the serial collector and one seeder for each service.
Lost capacity is in seconds of plain `java`'s full speed, and a start that stays below 90% of that speed is infinite.

```sh
fleetwarm lab bench java --service NAME --cores 3-7 --at-once 5 --spare-cores 0-2 --warm-starts 1
```

| Service | Plain loses, median | Warm loses, median | Range | Times less | Steady speed, mean | Range |
| --- | --- | --- | --- | --- | --- | --- |
| Payments | 44.0 | **infinite** | **All five infinite** | None | **89.4%** | 87 to 92 |
| Documents | 58.4 | 6.1 | 4.7 to 6.8, **one infinite** | 9.5 | **91.0%** | 86 to 97 |
| Shop | 249 | 24.2 | 19.8 to 30.5 | 10.3 | **92.9%** | 92 to 96 |

Against its own steady speed, a warm start of payments lost 7.7 to 9.6 s at abf27df. [The journal](cost-of-earlier-fixes.md) has the runs that alternated with e0f0cbc, some of them worse.

## Older releases

All that follows was measured at ab1f415, unless a commit is named, and today's instances are slower. Figures with † are from b4543c7, whose seeders compiled sooner, and those with `--aot` from eac7bc9. All with Temurin 25.0.3 and `-Xmx512m`, on shared AMD EPYC virtual machines of 8 cores. Every answer matched plain `java`'s.
[The lab's page](../lab/README.md#timing-starts) defines the terms, and says how times are corrected for a core's drift. Each row has a seeder of its own:

```sh
fleetwarm lab bench java --service NAME --prepare-only --cores 7 --spare-cores 0-6
fleetwarm lab bench java --service NAME --cores 3-7 --at-once 5 --spare-cores 0-2   # also with --collector g1, --floor, --starts or --steady
```

## Lost capacity

On one core: the median of 5 plain and 15 warm starts, and the warm ones' range.

| Service | Collector | Plain | Warm | Range | Times less | Floor † | C2's time, of plain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Serial | 41.3 | 5.8 | 4.6 to 6.4 | 7.1 | 1.2 | 3.8% |
| Payments | G1 | 44.2 | 5.6 | 4.4 to 8.4 | 7.9 | | 2.6% |
| Documents | Serial | 61.8 | 4.8 | 3.3 to 5.7, **four infinite** | 12.8 | 1.5 | 2.1% |
| Documents | G1 | 62.7 | 5.5 | 4.3 to 6.4 | 11.4 | | 2.4% |
| Shop † | Serial | 238 | 17.2 | 12.1 to 21.6 | 13.8 | 5.4 | 3.0% |
| Shop † | G1 | 187 | 16.3 | 10.0 to 19.9, **six infinite** | 11.5 | | 2.4% |
| Parcels, which nothing was tuned to | Serial | 29.3 | 5.5 | 4.8 to 6.5 | 5.3 | | 4.7% |
| Payments with `--aot` | Serial | 39.3, without a cache | 4.9 | 3.8 to 6.4 | 8.1 | | 4.8% |
| Payments on four cores † (3 and 9 starts) | Serial | 7.5 | 2.2 | 1.9 to 4.1 | 3.4 | | 3.7% |
| The same † | G1 | 7.0 | 2.9 | 2.4 to 3.5 | 2.4 | | 3.2% |

Five warm starts of shop lost a median of 16.6 s with the serial collector, 18.5 s with G1, and 15.7 s with `--aot`.

† With the JDK's own AOT cache, plain `java` lost 49 s on payments and 187 s on shop. A seeder of payments on one core lost 61 s.
Five warm starts of full Lanternpay lost 17, 29 and 44 s, and two were infinite; its seeder needed 377 s, and another was not done in 420.

## Steady speed and memory

In percent of plain `java`, from pairs that share a core. Two seeders of one build differ by [several points](c2-steady-speed.md#when-to-lower-the-thresholds).

| Service | Collector | Pairs | Mean speed | Range | Resident | More live heap (MB) |
| --- | --- | --- | --- | --- | --- | --- |
| Payments | Serial | 15 | 97.0 | 96 to 99 | 94 | 1.2 |
| Payments | G1 | 15 | 97.1 | 96 to 99 | 92 | 0.3 |
| Documents | Serial | 15 | 94.4 | 87 to 107 | 93 | none |
| Documents | G1 | 15 | 98.6 | 90 to 109 | 131 | 0.4 |
| Shop | Serial | 5 | 96.6 | 92 to 100 | 96 | none |
| Shop | G1 | 5 | 101.7 | 92 to 107 | 138 | 0.4 |
| Parcels | Serial | 15 | 96.4 | 91 to 102 | 96 | 1.8 |
| Payments with `--aot` | Serial | 15 | 97.6 | 95 to 100 | 97 | 0.1 |
| Shop with `--aot` | Serial | 5 | **91.1** | 90 to 92 | | |
| Shop beside OpenTelemetry † | Serial | 5 | 99.9 | 98 to 103 | 100 | 1.6 |
| Full Lanternpay † | Serial | 5 | 93.1 | 80 to 103 | 71 | 3.2 |
| Payments on four cores † | Serial; G1 | 9 | 93.1; 94.0 | 92 to 97 | 88 | 1.4; 0.4 |

## Latency

† Shop's first two minutes on one core, at half of its full rate (1,163 requests a second), from `wrk` by `--latency`. Five starts each; a request is timed from when it was due.

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Plain `java` | 99 s | 130 s | 133 s |
| Warm | 1.9 ms | 5.9 s | 6.4 s |

## A dead cache

How much later the first answer comes on one core than in the plain start of the same round, in ms, at 9948bc1 on a quiet AMD EPYC machine. Each cell has the range of three runs of
`faults/lib/start-delay/run.sh ./fleetwarm 72`, for the median and for the p99, which is the second slowest of 72. *Cut off* is a cache that dies in the pack.

| | Plain start | Plain again | Dead | Silent | Cut off |
| --- | --- | --- | --- | --- | --- |
| A small HTTP service on the stock JVM | 780 to 919 | -5 to 6; 122 to 248 | 59 to 63; 168 to **248** | 55 to 73; **208 to 261** | 143 to 168; **346 to 367** |
| A guest of one class | 94 to 104 | 0 to 2; 21 to 27 | 15 to 19; 37 to 55 | 15 to 19; 41 to 56 | 16 to 20; 39 to 58 |

The slowest start was 619 ms late. Payments' first answer, at 1e4234f, took 2,198 ms in the median and 3,061 at the p99, and up to 2,263 and 3,532 with a bad cache
([the method](reviews/record-of-0cb3b017.md#the-200-ms)).

## Goals

| Goal | At least | Aim | Result |
| --- | --- | --- | --- |
| Steady speed | 97% | 100% | **Missed** on all three samples |
| Times less capacity lost | 8 | 15 | **Missed** on payments. At b3f7065 documents and shop pass 8 in the median; none reaches 15. |
| The same with an AOT cache on both sides | 8 | 20 | Payments: 10, from two commands. Shop: 12, likewise. Documents was not measured. |
| Against the floor | | 1.5 times | Missed: 2.8 to 4.2 times † |
| C2's time in a warm start | 10% | 3% | 2.1 to 4.8% on the samples; **14%** beside OpenTelemetry and on Lanternpay |
| Our live heap | 4 MB | 1 MB | At most 3.2 MB, but **4.2** in one run of shop with G1 † |
| Resident memory | 110% | 100% | Reached with the serial collector; **missed** with G1 on documents and shop |
| A seeder's own loss | 125% | 105% | **Missed:** 151% † |
| A dead cache's delay | 200 ms at the p99 | 50 ms | Medians of 15 to 168 ms. The p99 is **missed** on the stock JVM if the cache dies in the pack, and not shown otherwise. |
| Rollouts of 800 stock JVMs | | | **Not run** |

The journal has earlier figures: of [one start on Graal's code and on the small runtime](figures-of-one-start.md), of [rollouts](figures-of-rollouts.md) and of
[the nodes](figures-of-the-nodes.md).

## At 9eb710e6

These came later than all above. *New* is 9eb710e6, whose seeder profiles first, and *old* is ad5bf258. Every JVM had huge pages.

### One start

These are from two runs on an AMD EPYC virtual machine of 32 cores, of which 29 were kept busy. In each, the versions took turns. A row has three seeders on two cores each, and two starts from each seeder,
which then shared a core with one of two plain twins for 8 s or more. During the first run, which had payments, routes and the small shop, the host withheld about 5% of the CPU time.

```sh
fleetwarm lab compare --cores 3-31 --shapes small,usual --variant new --variant 'aot aot' --variant 'old ../old' --starts 2 --twins 2 --pair-seconds 8 --within 735 \
  --services shop,payments,routes --skip 'shop usual|routes .* aot'
  # and with: --services shop,quotes_otel,documents --skip 'shop small|otel usual|(otel|documents) .* aot'
```

Steady speed and resident memory are in percent of plain `java`'s. The speed is the mean of six pairs, with their range. Nothing was tuned to routes.

| Service | Shape | Speed, old | Speed, new | Starts below 90%, old; new | Memory, old; new |
| --- | --- | --- | --- | --- | --- |
| Payments | Small | 84.0 (82 to 88) | 98.1 (96 to 101) | 6; 0 | 95; 96 |
| Payments | Usual | 91.3 (89 to 94) | 102.0 (100 to 104) | 2; 0 | 95; 95 |
| Shop | Small | 89.2 (88 to 91) | **96.4** (95 to 97) | 5; 0 | 101; 98 |
| Shop | Usual | 92.7 (90 to 95) | 101.7 (100 to 104) | 0; 0 | 120; 101 |
| Routes | Small | 98.6 (97 to 101) | 102.3 (91 to 110) | 0; 0 | 95; 96 |
| Routes | Usual | 97.5 (95 to 100) | 106.6 (99 to 112) | 0; 0 | 97; 68 |
| Quotes beside OpenTelemetry | Small | 84.9 (78 to 93) | **92.8** (90 to 96) | 5; **1** | 99; **111** |

Lost capacity is in seconds, by each start's own steady speed, which forgives the old version's slower code. It is the greater of the two middle starts, with the range. The last three columns are old; new.

| Service | Shape | Lost, old | Lost, new | Of old | First answer (s) | Pack (MB) | Seeding (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 6.4 (5.2 to 6.9) | 3.8 (3.1 to 4.4) | 59% | 3.2; 3.1 | 4.4; 10.6 | 119; 115 |
| Payments | Usual | 3.1 (2.9 to 3.4) | 2.1 (1.8 to 3.1) | 68% | 2.1; 1.9 | 4.5; 11.1 | 103; 118 |
| Shop | Small | 22.1 (20.6 to 22.8) | 13.2 (11.6 to 13.5) | 60% | 13.1; 11.0 | 13.0; 27.8 | 428; 587 |
| Shop | Usual | 13.8 (11.0 to 17.4) | 10.2 (8.9 to 11.0) | **74%** | 8.7; 8.3 | 13.2; 31.7 | 333; 469 |
| Routes | Small | 3.4 (2.3 to 4.3) | 2.6 (2.0 to 3.1) | **77%** | 1.4; 1.6 | 1.5; 3.7 | 31; 39 |
| Routes | Usual | 1.4 (0.9 to 1.6) | 1.0 (0.8 to 1.6) | 67% | 0.8; 0.8 | 1.6; 3.8 | 40; 34 |
| Quotes beside OpenTelemetry | Small | 32.0 (28.8 to 34.8) | 24.0 (20.5 to 26.0) | **75%** | 23.6; 21.9 | 6.6; 21.2 | 159; 235 |

By plain `java`'s speed, the new version's figures differ from these by 0.4 s at most, and the old one's are infinite for payments, shop and quotes in the small shape. Plain starts were not timed in these runs.
Documents did not get its turn within the time, and parcels was not run. A few changes to the handling of lost code came after 9eb710e6.

### With an AOT cache

Each seeder trained [its own cache](../docs/aot.md), in the same runs. The fetch is not counted: it took 0.8 to 1.5 s, which is more than it saves payments.

| Service | Shape | Lost | Of old without one | First answer (s) | Speed |
| --- | --- | --- | --- | --- | --- |
| Payments | Small | 3.3 (2.4 to 5.0) | 52% | 2.3 | 99.4 |
| Payments | Usual | 2.1 (1.4 to 2.5) | **66%** | 1.3 | 104.0 |
| Shop | Small | **None:** its seeders had not finished when the run ended | | | |
| Shop | Usual | **Failed:** a seeder had published its cache, but was still saving code when the lab's five minutes for `await` ran out | | | |

At 5c22805e, on a machine that was less than half as busy, four small starts from one seeder of the extracted shop lost 6.7 to 8.3 s with its cache. One start of the fat jar without a cache lost 10.8.
Beside OpenTelemetry's agent a cache [saves next to nothing](aot-cache-from-a-list.md#beside-another-agent). Plain `java` with an AOT cache, which `--time-plain` times, was not part of these runs.

## With `--aot`, which has since been removed

This table is from 9f0f4f77, and was not taken again. AOT caches are made differently now, and starts with a prepared one have become slower.

Each seeder trained its own cache, and gave five starts. The fetch is not counted. It took 4.1 and 4.8 s for shop and 0.8 to 1.2 s for the others, which is most or all of what the cache saves. Plain `java` had the JDK's own cache, with profiles, in three starts. Of two seeders' times, the table has the longer.

| Service | Shape | Starts | Lost | Of old without one | First answer (s) | Speed | Seeding (s) | Plain with a cache: lost; first answer; speed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 10 | 3.6 (2.8 to 3.8) | 49% | 2.7 | 100.3 | 237 | 41.6; 3.0; 90.4 |
| Payments | Usual | 10 | 1.8 (1.7 to 2.1) | 54% | 1.6 | 100.2 | 70 | 12.1; 1.4; 92.5 |
| Shop | Small | 5 | 11.1 (10.6 to 12.7) | 38% | 8.4 | 103.5 | 347 | - |
| Shop | Usual | 5 | 6.7 (6.2 to 9.1) | 39% | 5.3 | 106.3 | 407 | 92.1; 5.3; 100.3 |
| Routes | Small | 5 | 1.8 (1.4 to 2.2) | **58%** | 1.3 | 108.3 | 30 | 15.3; 1.3; 93.4 |
| Routes | Usual | 5 | 1.3 (1.0 to 1.7) | **98%** | 0.9 | 104.8 | 31 | 2.9; 0.7; 93.6 |

