# The figures of 0.6, and the first ones after it

This was the manual's page until [all were taken again](../docs/figures.md) for 0.7. Only [the next section](#since-cd585b2e) and [the rollouts](#rollouts) have timed the changes after cd585b2e. The plot and all other tables are from 9f0f4f77, or from the commit that they name. They are older than those changes, and were not taken again.

*Old* is ad5bf258, and *new* is 9f0f4f77. Unless a section says otherwise, all ran in one sitting on an AMD EPYC virtual machine of 32 cores, with Temurin 25.0.3, `-Xmx512m` and transparent huge pages for every JVM. Every answer of each run that counts here matched plain `java`'s. Runs that were killed when the time was up do not count; they logged a wrong last answer, plain ones too, which we take to have been cut off. [The lab's page](../lab/README.md#timing-starts) defines the terms, and the journal has [earlier figures](figures-of-earlier-releases.md). Bold marks a missed goal.

![One start of payments on one core, beside plain java's](start-at-9f0f4f77.svg)

The plot shows the median start of each kind.

## Since cd585b2e

On one core, the six samples settle at 105.5% of plain `java`'s speed at e3506a62, and the slowest at 99.3%. That meets the goals of 102 and 98%. The five that cd585b2e also ran went from 99.1 to 105.7%.
A start of shop loses **88%** of what it did, and one of payments **83%**, where the goal is 70%.

The commits took turns for three rounds on another virtual machine of 32 AMD EPYC cores, with huge pages for every JVM and every answer checked. Each round gives the mean speed of two to six starts, and the median start's lost capacity by plain `java`'s speed. A dash is a seeder that did not finish in time.

| Service | Speed (%), cd585b2e | Speed (%), e3506a62 | Lost (s), cd585b2e | Lost (s), e3506a62 |
| --- | --- | --- | --- | --- |
| Payments | 97.5, 98.6, 96.8 | 101.5, 103.0, 101.1 | 5.90, 4.33, 4.94 | 4.63, 4.03, 3.88 |
| Shop | 100.5, 100.7, 100.8 | 111.6, 111.7, 110.8 | 14.46, 13.24, 14.94 | 13.21, 12.47, 11.81 |
| Routes | 109.8, 103.9, 96.2 | 105.0, 106.1, 107.0 | 2.17, 2.19, 2.93 | 1.81, 2.23, 2.00 |
| Documents | - | 103.1, 105.3, 104.1 | - | 4.76, 3.68, 3.56 |
| Quotes | 100.0, 99.1, 95.5 | 108.8, 109.2, 112.2 | 7.38, 7.02, 7.89 | 6.10, 6.49, 5.91 |
| Parcels | 96.8, 95.6, 95.1 | 98.7, 99.5, 99.8 | 4.83, 5.17, 5.39 | 5.21, 4.51, 6.44 |
| Payments, two cores and G1 | 98.0, 99.4, - | 104.8, 106.5, 103.1 | 2.49, 2.48, - | 2.39, 2.33, 2.37 |

Seeding payments, routes and parcels takes 15 to 35 s longer. Quotes ran without OpenTelemetry's agent. G1 was timed only for payments, and later commits not at all. [The journal](steady-speed-with-contexts.md) has the commands and each round.

## One start

```sh
for part in seed large rest table; do lab/src/test/sh/figures.sh ../old /tmp/figures $part; done
```

The *small* shape is one core and the serial collector, and the *usual* one is two cores and G1. Quotes ran beside OpenTelemetry's agent. Nothing was tuned to parcels.

In each row the new version has three seeders, with five starts from each. The old one ran beside it, with five starts from each of two seeders, or of only one for shop, documents and quotes. Plain `java` has three starts or more. With 27 cores busy, a start takes up to twice as long as on a quieter machine, so compare seconds only within this page. A dash is a figure that we do not have.

### Steady speed and memory

Both are in percent of plain `java`'s. Each start shared a core with a plain twin for 8 s or more, and the speed is the mean of those pairs, with their range. Memory is resident memory. The last column is the live heap beyond the twins'.

| Service | Shape | Old | New | Each new seeder | Below 90%: old; new | Memory: old; new | Our heap (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 89.2 (87 to 92) | 98.4 (95 to 101) | 98, 99, 98 | 7 of 10; 0 of 15 | 95; 95 | - |
| Payments | Usual | 88.0 (84 to 91) | 101.4 (98 to 107) | 101, 103, 100 | 9 of 10; 0 of 15 | 97; 96 | - |
| Shop | Small | 89.3 (88 to 90) | 100.6 (99 to 102) | 100, 100, 101 | 3 of 5; 0 of 15 | 100; 95 | - |
| Shop | Usual | 92.1 (91 to 94) | 101.7 (99 to 104) | 101, 101, 103 | 0 of 5; 0 of 15 | 126; 100 | - |
| Routes | Small | 95.0 (88 to 100) | 105.9 (95 to 116) | 106, 104, 107 | 1 of 10; 0 of 15 | 96; 96 | - |
| Routes | Usual | 98.9 (95 to 103) | 104.8 (100 to 108) | 106, 105, 104 | 0 of 10; 0 of 15 | 93; 68 | - |
| Documents | Small | 88.3 (87 to 90) | 99.9 (98 to 102) | 100, 99, 100 | 5 of 5; 0 of 15 | 94; 91 | - |
| Documents | Usual | 89.0 (86 to 91) | 100.4 (95 to 105) | 101, 100, 101 | 3 of 5; 0 of 15 | 129; 96 | - |
| Quotes | Small | 81.0 (80 to 82) | **92.6 (88 to 96)** | 92, 94, 92 | 5 of 5; 3 of 15 | 102; 103 | - |
| Quotes | Usual | 81.0 (79 to 83) | **95.5 (92 to 100)** | 96, 96, 95 | 5 of 5; 0 of 15 | 103; 110 | - |
| Parcels | Small | 90.5 (89 to 92) | **95.9 (94 to 97)** | 96, 96, 95 | 2 of 10; 0 of 15 | 99; 100 | 1.8 |
| Parcels | Usual | 89.3 (86 to 92) | **92.2 (90 to 95)** | 92, 93, 92 | 5 of 10; 1 of 15 | 101; 58 | 2.5 |

### Lost capacity

These are the seconds that the median start lost, with the range. They go by each start's own steady speed, which forgives slower code. Only "times less" goes by plain `java`'s speed. Each floor is from one further start.

| Service | Shape | Plain | Old | New | Of old | Times less than plain | Floor | Times the floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 45.6 | 7.4 (6.1 to 8.2) | 4.1 (2.9 to 4.7) | 55% | 11.0 | 1.6 | 2.5 |
| Payments | Usual | 14.1 | 3.3 (2.5 to 4.3) | 2.3 (1.9 to 2.5) | 68% | 6.3 | 2.1 | 1.1 |
| Shop | Small | 248.9 | 29.5 (24.9 to 32.1) | 16.3 (14.5 to 19.1) | 55% | 15.3 | 6.1 | 2.7 |
| Shop | Usual | 112.1 | 16.9 (16.2 to 18.2) | 10.3 (8.5 to 13.7) | 61% | 10.9 | 7.1 | 1.5 |
| Routes | Small | 14.6 | 3.1 (2.7 to 4.4) | 2.3 (1.3 to 3.1) | **75%** | 6.8 | 1.0 | 2.4 |
| Routes | Usual | 3.7 | 1.3 (1.0 to 1.6) | 1.2 (0.9 to 1.5) | **90%** | 3.5 | 0.7 | 1.7 |
| Documents | Small | 66.7 | 7.8 (6.2 to 8.3) | 4.1 (2.8 to 5.3) | 52% | 16.3 | 1.7 | 2.4 |
| Documents | Usual | 14.7 | 3.9 (3.7 to 4.1) | 2.4 (2.0 to 2.6) | 60% | 6.3 | 1.7 | 1.4 |
| Quotes | Small | 107.9 | 37.0 (35.4 to 40.1) | 16.9 (15.3 to 23.6) | 46% | 5.7 | 5.7 | 3.0 |
| Quotes | Usual | 45.3 | 18.2 (16.8 to 20.5) | 10.9 (10.0 to 12.2) | 60% | 4.2 | 6.3 | 1.7 |
| Parcels | Small | 27.8 | 7.7 (6.7 to 8.3) | 4.5 (3.5 to 5.6) | 58% | 6.0 | 1.6 | 2.9 |
| Parcels | Usual | 10.2 | 3.6 (2.7 to 4.8) | 2.8 (2.1 to 3.5) | **78%** | 3.0 | 1.5 | 1.9 |

### What users feel, and what it costs

The p99 is that of the first minute at a fifth of full speed. It is from only one further start, or up to three for documents, payments and routes. The other columns are medians. A seeder had two cores.

| Service | Shape | First answer (s): plain; old; new | p99 (ms): plain; old; new | Pack (MB): old; new | Seeding (s): old; new |
| --- | --- | --- | --- | --- | --- |
| Payments | Small | 4.7; 3.7; 3.3 | 11,666; 1,427; 87 | 4.5; 10.1 | 82; 70 |
| Payments | Usual | 2.2; 2.3; 2.0 | 2,770; 329; 17 | 4.8; 10.5 | 82; 67 |
| Shop | Small | 23.3; 15.2; 13.6 | 10,982; 950; 893 | 12.5; 25.8 | 339; 352 |
| Shop | Usual | 11.1; 10.5; 8.9 | 8,452; 704; 361 | 13.4; 27.9 | 333; 385 |
| Routes | Small | 1.9; 1.6; 1.7 | 1,945; 18; 6 | 1.5; 3.5 | 38; 30 |
| Routes | Usual | 0.8; 1.0; 1.0 | 365; 5; 5 | 1.5; 3.7 | 30; 28 |
| Documents | Small | 1.1; 2.1; 2.1 | 7,234; 592; 381 | 9.8; 16.4 | 431; 405 |
| Documents | Usual | 0.7; 1.3; 1.3 | 1,289; 310; 79 | 10.4; 17.6 | 443; 417 |
| Quotes | Small | 27.6; 27.2; 15.5 | 9,030; 2,027; 1,137 | 6.9; 21.4 | 240; 279 |
| Quotes | Usual | 12.6; 12.8; 9.8 | 3,192; 1,033; 516 | 7.1; 22.1 | 213; 214 |
| Parcels | Small | 6.0; 4.7; 3.7 | 5,107; 1,070; 501 | 2.7; 7.5 | 42; 46 |
| Parcels | Usual | 2.7; 2.6; 2.5 | 2,023; 369; 192 | 2.8; 8.1 | 40; 46 |

## ZGC and JDK 21

Each had two cores, and is held against plain `java` on the same JVM. JDK 21 is conda-forge's 21.0.10 with G1. At that commit both were behind a switch. ZGC's heap had small pages, and its seeders have since come to share more methods.

| Service | JVM | Speed | Each seeder | Below 90% | Lost, plain | Lost, warm | First answer (s): plain; warm | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | ZGC | 99.5 (74 to 107) | 103, 103, 92 | 2 of 15 | 13.4 | 3.2 (2.8 to 4.4) | 2.5; 2.3 | 99 |
| Routes | ZGC | 98.7 (85 to 110) | 99, 100, 97 | 3 of 15 | 3.7 | 2.0 (1.6 to 2.1) | 1.1; 1.3 | 98 |
| Payments | JDK 21 | **95.7 (93 to 101)** | 97, 96, 94 | 0 of 15 | 14.6 | 2.5 (2.0 to 2.8) | 2.1; 2.1 | 101 |
| Routes | JDK 21 | 98.5 (93 to 103) | 100, 98, 97 | 0 of 15 | 3.5 | 1.2 (0.9 to 1.6) | 0.9; 1.0 | 70 |

## Kernels

These are in percent of plain `java`, as the mean of three seeders, by `fleetwarm lab kernels java --warm-up-seconds 60`. They ran on another, busy machine, at 62b72465 in place of 9f0f4f77, and the old version ran after the new one. Of the 55 kernels, the table has those below 80% in either version. The others run at 91% or more in the new one.

| Kernel | Old | New | Kernel | Old | New |
| --- | --- | --- | --- | --- | --- |
| `FarNpe` | 3 | 100 | `Modulo` | 42 | 101 |
| `NewArray` | 5 | 94 | `Builder` | 44 | 87 |
| `OtherLength` | 10 | 102 | `Plus` | 53 | 98 |
| `OtherType` | 12 | 99 | `Settings` | 67 | 99 |
| `Sort` | 19 | 101 | `Windows` | 69 | 100 |
| `Composed` | 20 | 100 | `UpdQueue` | 71 | 100 |
| `Proxied` | 23 | 101 | `BoxMap` | 72 | 88 |
| `OtherBranch` | 28 | 98 | `Concurrent` | 72 | 103 |
| `Buf` | 30 | **63** | `Jc` | 74 | 91 |
| `Reflect` | 31 | 110 | `Logging` | 74 | 102 |
| `BoxSum` | 40 | 101 | `Optionals` | 76 | 100 |

Two of `BoxMap`'s three seeders gave 77%. After two minutes in place of one, `Buf` ran at 84 and 101%. Of the twelve latest kernels, `Composed`, `Settings` and `Windows` were slow when first timed, and were then tuned to.

## A dead cache

The table says how much later, in ms, the first answer of a small HTTP service comes on one core than a plain start's, which takes 810 ms. It is from a single run of `faults/lib/start-delay/run.sh ./fleetwarm 112`, without the old version.

| Cache | Median delay | Its p99, less plain's p99 | The p99 of the delay within a round |
| --- | --- | --- | --- |
| None: plain `java` again | 2 | 104 | 318 |
| Dead | 58 | 163 | 330 |
| Silent | 54 | 137 | 234 |
| Dies after 100 KB of the pack | 154 | **213** | 362 |
| Dies after 1 MB | 112 | **215** | 282 |

On the small runtime the three are 11 to 13, 6 to 23 and 32 to 62 ms. [The journal](bugs/bad-cache-delays-a-start.md) has earlier runs.

## Rollouts

In each rollout, at b534af4c, 800 instances of payments started over ten minutes with `--auto-seed`, in the small shape, in two builds and three mixes of traffic. Beside them ran 200 older instances, and 100 starts of plain `java` as *controls*. Two of the five nodes and ten of the 28 machines were cut off for 30 s, and later all nodes lost power for 20 s.
The next release followed the first in the same cache. Each ran once, on shared virtual machines of eight cores whose speeds differ and drift. Some starts had the same requests as a seeder. [The journal](where-the-time-goes.md) has the commands, the phases and the limits.

| | First release | Next release |
| --- | --- | --- |
| Lost capacity, median: plain; ours (s) | 44.5; 5.4 | 43.4; 4.8 |
| Time to full speed, median: plain; ours (s) | 56; 7.4 | 55; 6.4 |
| The same, p99 | 98; **infinite** | 88; **infinite** |
| Starts that never held 90%: of 100 controls; of our 800 | 1; 19 | 1; 10 |
| Steady speed, of the controls' | 100.6% | 101.0% |
| Work not done in the first 145 s, mean: controls; ours, with seeders and nodes (s) | 49.3; 13.0 | 49.1; 10.4 |
| Times less than plain `java`: by that; by each start's own speed | 3.8; 3.3 | 4.7; 4.2 |
| Seeders; their loss, of a control's | 13; **222%** | 13; **144%** |
| Cores saved of 4,000, extrapolated: during such a rollout; with no starts | 64; 23 | 85; 41 |

One start that never reaches full speed makes the strict mean of lost capacity infinite, so it is infinite in both. The steady speed is uncertain by about one point, or 40 cores. The nodes' CPU time counts for 2.4 s a start, of which we estimate that half served a recorder.
That recorder checked the cache's promises on builds of its own. Its slowest fetch took 0.35 s, and its slowest feed 0.33 s. Every saved publish of the seeders was fetched again by name.

When 200 started at once on an empty cache, each left **52 s** of work undone where plain `java` left 45 s, and they settled at 99.6%.

[A herd](herd-of-stock-jvms.md#the-second-answer-at-9f0f4f77) of 800 seeded instances started at once on 800 cores at 9f0f4f77, while the two busiest nodes lost power. By its own speed a start lost 4.9 s, where a lone one lost 4.5 s and plain `java` 40 s. Its p99 time to that speed was 15.1 s, against a lone start's 13.7 s.
Of the 800, 23 did not hold 90% of plain `java`'s speed within their 30 s.

On two cores at a fifth of full load, payments' [next release](inheriting-profiles.md) was seeded in 52 s and its first in 90 s. The code ran at 100.7 and 102.6%. Those are means of five, from a trial build just before 9f0f4f77.

## The cache

These are from f6fcf61b, with all processes on one machine of 32 cores. Five nodes of four cores held 2,000 builds, of which 52 had a real size and 50 were being seeded. They had 32,000 followers, which were light clients and no JVMs. Two nodes were killed during each run.

```sh
fleetwarm lab herd company --followers 32000 --whole 52 --routines 7100 --seconds 36 --server-cores 12-31
fleetwarm lab herd relays --server-cores 26-31 --kill 2
```

| What | At most | Three runs |
| --- | --- | --- |
| From a save to its last follower, at worst (s) | 2 | 1.5, **3.3**, 1.7 |
| The slowest fetch (s) | 2 | 0.9, 1.2, 0.6 |
| The last of 50 packs of 11 MB that are not built yet (s) | 5 | **5.9, 5.1, 5.1** |
| A wiped node's catch-up (s a GB) | 15 | 15.0, **15.6**, 13.6 |
| `status` (s) | 2 | 1.3, 1.2, 1.2 |
| A node's memory (MB) | 2,000 | 1,180 to 1,214 |

The second command sends 800 packs of 30 MB through 40 relays, at 1 Gbit/s a node. The last pack took 4.7 to 5.8 s in four herds. In one run of `faults/lib/cluster/near.py`, 99 of 100 starts took a near node.

### Where the 2 s end

These are from df3a0498, on eight cores of an AMD EPYC. In the first table, five nodes of one core held 2,000 builds while 50 more were seeded, and two nodes were killed.

```sh
fleetwarm lab herd company --followers 6500 --rate 10 --whole 2 --packs 1 --routines 1000 --seconds 15 --server-cores 3-7
```

| Followers | Publishes a second | Use of the nodes' cores | From a save to its last follower, at worst (s) |
| --- | --- | --- | --- |
| 6,500 | 200 | 71% | 0.8 |
| 6,500 | 500 | 85% | 1.0 |
| 13,000 | 1,000 | About 90% | **2.3, 3.2** |

In the second, one client asked three nodes of two cores for a pack that none had built. Each row is one run.

```sh
fleetwarm lab herd company --routines 7100 --nodes 3 --kill 1 --builds 520 --whole 2 --packs 1 --followers 600 --seeders 1 --seconds 3 --herd 1 --server-cores 2-7
```

| Routines | Pack (MB) | Built, sent and read (s) |
| --- | --- | --- |
| 2,700 | 4 | 0.5 |
| 7,100 | 11 | 1.3 |
| 14,200 | 22 | **2.6** |

## Goals

| Goal | At least | Aim | Result |
| --- | --- | --- | --- |
| Steady speed, over the samples | 100% | 110% | **Missed:** 99.1% over the twelve rows. The old version has 89.3%. |
| Steady speed, on each | 97% | | Met by four services, and **missed** by quotes and parcels, at 92.2 to 95.9% |
| Starts that stay below 90% | 1 in 30 | None | Met: 4 of 180, against the old version's 45 of 90. **Missed** with ZGC: 5 of 30. |
| The slowest kernel, and other traffic after a minute | 80% | 95% | **Missed** by one of 55, at 63%. Other traffic runs at 98% or more. |
| Lost capacity, of the old version's | 70% | 35% | Met in nine rows, at 46 to 68%, and **missed** in three, at 75 to 90% |
| Times less lost than plain `java`, and against the floor | | 25 and 10; 1.5 | **Missed:** 5.7 to 16.3 in the small shape, and 3.0 to 10.9 in the usual one; 1.1 to 3.0 times the floor |
| Resident memory; our live heap | 110%; 4 MB | 100% | At the limit: 110% for quotes, and 103% at most in the other rows. The heap was 2.5 MB at most, but was not measured for the three large services. |
| A bad cache's delay at the p99 | 200 ms | 50 ms | **Missed** by a cache that dies in the pack, with 215 ms. In that run plain `java` differed from itself by 104 ms. |
| A seeder's own loss: a first release; the next | 200%; 100% | 125%; 50% | **Missed** at b534af4c, with 222% and 144% |
| A rollout with no seeding step: a first release; the next | 2; 5 times less | 4; 12 times | 3.8 and **4.7** times in work not done, at b534af4c. Both are **missed** by the strict definition. |
| 800 starts while two nodes die, of a lone start's loss | 2 times | 1.2 times | Met, each by its own speed: 1.07 times |
| Seeding the next release, of the first's time | 25% | 30 s | **Missed:** 58% |
| A herd of shop's packs at 1 Gbit/s | 6 s | 2 s | Met on one machine, with clients that are no JVMs |
| The cache under a company's load | | | **Missed** by unbuilt packs, and in one run by the feed and the catch-up. The load was less than the 40,000 followers that we aim at. |
