# Where the time of a rollout goes

## The question

When 800 instances start over ten minutes with `--auto-seed`, through a partition and an outage, which phases and which threads take the time, how far is that from what the hardware allows, and why are the last ones last?

One machine cannot say. About 220 instances are busy at once, each on a core of its own, and the 1,100 that are alive take over 300 GB. The smallest cluster that can say has 224 cores for them, five nodes of four cores, and a recorder.
A herd of 800 at once needs 800 cores, for a few minutes.
Two herds are its hard cases: a seeded one while the two busiest nodes lose power, and one that meets an empty cache.

## The runs, at 196bc641

Payments ran with the serial collector on one core an instance, on shared virtual machines of eight AMD EPYC cores. Their speeds differ by a factor of two and drift, and their traffic goes through tunnels that use their cores. The lab had the reports of e54af42b. Each case ran once.

```sh
LAB="fleetwarm lab rollout java --share $I --cores 0-7 --cache $NODES --mixes retail,travel,gaming --streams 6 --start-at $T"
ROLL="$LAB --instances 800 --controls 100 --running 200 --auto-seed --over 600 --seconds 145 --head-start 20 --most-seconds 120 --shares 28"
$ROLL --builds 1,2                                                                         # the first release
$ROLL --builds 3,4 --running-builds 1,2                                                    # the next, in the same cache
$LAB --instances 800 --shares 100 --builds 3 --seconds 30 --most-seconds 1 --least-seconds 1   # the seeded herd
$LAB --instances 800 --shares 100 --builds 3 --auto-seed --seconds 145 --most-seconds 110      # the unseeded herd, on wiped nodes
fleetwarm lab faults record --cache $NODES --rate 2 --instances 0 run.record               # beside each
```

In both releases, two nodes and ten machines were cut off from 50 to 80 s, and all nodes lost power from 300 to 320 s. In the seeded herd the two busiest nodes fell silent at 3 s, when half of the packs were incomplete, and then lost power.

All 4,173 million answers matched plain `java`'s, no start failed, and all 79,742 saved publishes were fetched by name. The recorder's promises held in all four runs.

## The table

Losses are corrected for drift, and phases and uses are not. *Full speed* is a start's own steady speed here. The nodes' rows come from their `/metrics` and `/proc`, and the others from `lab merge`, `results.json` and `lab faults check`.

| | First release | Next release | Seeded herd | Unseeded herd |
| --- | --- | --- | --- | --- |
| **Lost capacity a start, mean, with the nodes (s)** | **13.8** | **10.6** | **4.8** | **43.2** |
| The limit (s); times the limit | 1.8; 7.7 | 1.7; 6.3 | 1.7; 2.8 | 1.7; 25 |
| Plain `java` (s); times less | 42.6; 3.1 | 41.7; 3.9 | 41.0; 8.6 | 41.0; **0.9** |
| Not served in 145 s: ours; plain (s) | 14.7; 46.8 | 7.9; 46.0 | | 55.4; 43.3 |
| Steady speed, of plain `java`'s | 99.1% | 102.6% | | **89.6%** |
| Starts that never held 90% of the twins' speed: ours; plain | 4.4%; 1% | 4.9%; 7% | | 25%; 0% |
| The last start is at full speed, after the first launch (s) | 659 | 701 | 22 | 129 |
| **Seconds from a launch: 50%; 90%; the last** | | | | |
| The agent runs | 0.26; 0.33; 4.4 | 0.26; 0.37; 2.5 | 0.23; 0.33; 0.9 | 0.24; 0.36; 2.8 |
| The pack is complete | 1.9; 2.5; 31 | 1.8; 2.8; 34 | 2.9; 5.1; 6.0 | 0.5; 0.7; 4.5 |
| The first answer | 4.3; 5.7; 19 | 4.2; 5.8; 17 | 4.2; 5.3; 7.9 | 5.5; 6.9; 19 |
| Full speed | 9.5; 45; 136 | 8.2; 26; 133 | 7.3; 11; 21 | 56; 72; 129 |
| Full speed, of a seeder | 119; 127; 129 | 81; 100; 113 | | 113; 120; 120 |
| Full speed, of a plain control | 55; 73; 109 | 57; 86; 134 | | |
| Seeding: a publish is saved, after the first launch | 77; 142; 746 | 71; 111; 746 | | 76; 133; 150 |
| **Single requests (ms): typical; slowest 1%; the last** | | | | |
| A fetch | 6; 38; 345 | 7; 45; 320 | 8; 193; 520 | 7; 41; 174 |
| A publish | 11; 48; 253 | 12; 48; 202 | 26; 304; 534 | 13; 252; 270 |
| From a save to a follower | 29; 96; 433 | 33; 105; 315 | 28; 856; 918 | 22; 125; 302 |
| A request for a pack at its node, at most | 25; 2,000; over 2,000 | 25; 2,000; over 2,000 | 250; 1,000; 1,000 | 25; 250; 250 |
| **A start's core until full speed, mean of the quickest 90% (s)** | 11.7 | 9.2 | 7.2 | 56.0 |
| Computing: the service | 6.6 | 5.2 | 3.9 | 28.3 |
| Computing: the agent | 1.6 | 1.5 | 1.3 | 1.4 |
| Computing: C1; C2 | 0.8; 1.2 | 0.6; 0.5 | 0.6; 0.3 | 3.2; 18.9 |
| Computing: the collector | 0.3 | 0.3 | 0.3 | 0.5 |
| Waiting for the disk; for the cache, timers or requests | 0.00; 0.00 | 0.00; 0.00 | 0.00; 0.00 | 0.00; 0.00 |
| Waiting while the lab, idle instances, tunnels or the host have the core | 1.2 | 1.1 | 0.8 | 3.7 |
| Sending and receiving: interrupts; the client's threads in the whole run | 0.02; 0.5 | 0.01; 0.5 | 0.02; 0.5 | 0.09; 0.9 |
| **A seeder's core until full speed (s)** | 118 | 77 | | 114 |
| The service; the agent; C1; C2; the collector; others | 51; 11; 5; 38; 1; 12 | 36; 8; 5; 22; 1; 5 | | 54; 10; 4; 40; 1; 5 |
| **The nodes' cores: computing; disk; idle** | 12%; 0.7%; 74% | 13%; 0.6%; 73% | 11%; 0.2%; 70% | 13%; 1.0%; 71% |
| Their CPU time (s); sent (GB); written to disk (GB) | 1,867; 21.6; 19.7 | 1,912; 13.8; 23.3 | 43; 10.1; 0.01 | 393; 20.9; 3.4 |
| **The slowest 80 starts: early; seeders; drawn controls; others** | 33; 13; 16; 18 | 23; 13; 14; 30 | | |

- *Early* starts are those of the first 120 s. *Drawn controls* are the starts that the cache keeps plain for `savings`. The seeded herd's figures leave its 20 out, because 30 s is too short for them, and its plain figure is the unseeded herd's.
- The rest of the nodes' cores went to tunnels and the host. About half of the nodes' own time served the recorder, to judge by the 22 s before the first launch.
- The controls give the steady speed to about one point, which moves "not served" by 1.4 s. In the next release they ran at 97.3% of the twins, and at 103.6% in the first. The herds' machines were being set up while its twins ran, which may have slowed some. So its 7.9 s, or 5.8 times less, is less sure than the 3.9 by each start's own speed.
- The unseeded herd's seeders are the six that did the work. Six more were chosen at its very end.
- Fetches, publishes and saves are the recorder's, on builds of its own.

## How the limit is counted

A start cannot lose less than its [floor](../docs/figures.md), which is its time outside Java code and 40 µs for each install. That was 1.6 s for payments at 9f0f4f77, on a machine where plain `java` lost about as much as here. It was not measured again.
Sending a pack costs the nodes 0.05 s, as in the seeded herd. A first release must also be profiled and compiled once for each build. That is one plain start's 47 s, or 0.1 s a start for two builds, if the work could be divided perfectly and nobody repeated it. The limit allows nothing for the faults.

## Why the last were last

No start waited. Its core was busy throughout, so the way to gain is to give each less to do.

| Seconds of the mean loss | First release | Next release | Why |
| --- | --- | --- | --- |
| About 600 later starts | 4.4 | 4.2 | More work than the floor: the agent takes 1.5 s, and the JVM's compilers 0.8 to 1 s. |
| 147 early starts | 4.0 | 1.9 | The code did not exist yet. |
| The nodes | 2.3 | 2.4 | The recorder, and about 1,500 builds of packs |
| 13 seeders | 1.4 | 0.9 | More work: profiling and compiling |
| 18 and 14 drawn controls | 1.0 | 0.8 | They run as plain `java`. |
| 30 starts in the outage | 0.6 | 0.6 | The fault |

- **Early starts of a first release were worse off than plain `java`.** Those of the first 25 s failed to serve 61 s and settled at 83%. Those until 50 s settled at 88%, and those until 80 s at 96%. In the unseeded herd every start is such a one, and at its 89.6% a fleet of 4,000 would need 460 more cores. c7e9143e was made for this, and [ran later](#the-question-again-at-b534af4c).
- **Seeding is slow, and is repeated.** Each of 13 seeders compiled about 5,000 methods for two builds that differ in one literal, and 29% of those compiles were dropped because another seeder had published the method. Their load fell to 100 requests a second at 145 s, and the last publishes came when they were stopped.
- **The last packs** were those of starts in the outage, or cut off from a majority.
- **The slow late starts were on busy hosts.** They compiled no more than the others, but lost their core for 25 to 28 s of their 145, where the mean is 13. Eight of the first release's 18 were on one machine.
- **The nodes write far more than they store.** They hold 190 MB each after a release, and wrote 20 GB in all. After the next release's seeding had levelled off, they still wrote 24 MB a second, [mostly for the recorder's retirements](reviews/large-stores-and-packs.md#why-the-nodes-wrote-so-much). A power loss cut their stored packs short, and they built them again.

## The seeded herd beside lone starts

Just before the herd, 720 starts ran on the same machines, a machine every quarter of a second. Ten machines were late for that run, and refused it. A lone start lost 4.33 s, and one in the herd 4.72 s, which is 1.09 times as much.

## `fleetwarm savings` beside the lab

| Near the end of the run | `savings` | The lab |
| --- | --- | --- |
| First release: CPU seconds saved by a start | 38 and 42, each within 16 | 35 |
| Its steady speed | 99% (74 to 133) and 86% (67 to 111) | 99% |
| Next release: CPU seconds saved by a start | 35 (22 to 48); one build was `unknown` | 38 |
| Its steady speed | 105% (74 to 149) | 103% |
| Unseeded herd: CPU seconds saved by a start | 3 (-7 to 14) | -1 |
| Its steady speed | 89% (78 to 102) | 90% |

Every interval holds the lab's figure. But both builds of the first release were still `unknown` at 600 s, and one went from `ok` back to `unknown`. The verdict on the unseeded herd was `ok`, though it ran at 90%: eleven settled controls could not show that.

## A fleet of 4,000

These are extrapolated. While 800 start in ten minutes, the starts save 38 cores in a first release and 41 in the next. The steady speed is worth -35 and +101 cores, with or without a rollout, and each of those is uncertain by 50.

## Wrong guesses

- We expected the cache to be the limit when 800 followers meet an empty build. Its nodes were idle for 71% of the time, and a saved entry reached the recorder within 0.3 s.
- The lab prepared answers and fetched receipts one at a time, which would have kept 28 machines waiting for several minutes a run. It now does both in parallel.

## The question again, at b534af4c

Since that table, early starts and seeders compile differently, entries make fewer claims, the client follows with a new state machine, and the nodes renew outgrown packs and commit at a flat cost. What do they change at full size, and do the promises still hold under the same faults? Both releases run again as above. An unseeded herd of 200, with five nodes of its own, is enough to show whether its starts still settle below plain `java`.

The commands, the faults and the recorder's load were the same, on new machines. The herd of 200 ran at both commits on the same machines, one after the other, while the first release ran on others. Each case ran once.
All 3,109 million answers at b534af4c matched plain `java`'s, no start failed, and all 80,162 saved publishes were fetched by name. The recorder's promises held in every run.

| 196bc641 → b534af4c | First release | Next release | Unseeded herd of 200 |
| --- | --- | --- | --- |
| **Lost capacity a start, mean, with the nodes (s)** | 13.8 → **13.7** | 10.6 → **10.3** | 47.1 → **48.9** |
| Times the limit | 7.7 → 7.6 | 6.3 → 6.1 | 24 → 25 |
| Plain `java` (s) | 42.6 → 44.6 | 41.7 → 43.7 | 43.1 → 43.1 |
| Not served in 145 s (s) | 14.7 → 13.0 | 7.9 → 10.4 | 58.7 → 52.2 |
| The same, by plain `java` | 46.8 → 49.3 | 46.0 → 49.1 | 45.0 → 45.2 |
| Steady speed, % of plain `java`'s | 99.1 → 100.6 | 102.6 → 101.0 | **89.9 → 99.6** |
| The same, of starts in the first 25 s that do not seed | **83 → 93** | 92 → 99 | 90 → 100 |
| Starts that never held 90% | 35 → 19 | 39 → 10 | 60 → 3 |
| **Seconds from a launch: 50%; 90%; the last** (b534af4c) | | | |
| The agent runs | 0.27; 0.33; 0.7 | 0.26; 0.32; 0.5 | 0.28; 0.36; 0.6 |
| The pack is complete | 2.0; 2.6; 32 | 1.9; 2.4; 32 | 0.5; 0.7; 0.9 |
| The first answer | 4.6; 6.2; 10 | 4.3; 5.5; 10 | 5.8; 7.4; 10 |
| Full speed | 9.4; 44; 127 | 7.8; 20; 110 | 63; 83; 127 |
| Full speed, of a seeder | 122; 129; 137 | 79; 91; 113 | 108; 127; 127 |
| **Single requests (ms): typical; slowest 1%; the last** (b534af4c) | | | |
| A fetch | 7; 32; 348 | 7; 31; 343 | 7; 47; 124 |
| A publish | 13; 66; 244 | 14; 277; 377 | 13; 198; 242 |
| From a save to a follower | 35; 126; 232 | 38; 125; 325 | 22; 91; 169 |
| **A start's core until full speed, quickest 90% (s)** | 11.7 → 11.5 | 9.2 → 8.2 | 60.3 → 62.4 |
| Computing: the service; the agent; C1; C2; the collector | 6.5; 1.6; 0.8; 1.1; 0.3 | 4.6; 1.5; 0.6; 0.4; 0.3 | 32.0; 1.8; 3.5; 21.0; 0.6 |
| Waiting: for the disk or the cache; for the core | 0.00; 1.1 | 0.00; 0.7 | 0.00; 3.6 |
| A seeder's peak memory, median (MB) | 424 → 391 | 422 → 389 | 423 → 390 |
| The nodes' CPU time (s) | 1,867 → 1,920 | 1,912 → 1,919 | 365 → 380 |
| **Seconds of the mean loss:** later starts | 4.4 → 4.3 | 4.2 → 3.8 | |
| Early starts | 4.0 → 4.4 | 1.9 → 1.8 | |
| The nodes | 2.3 → 2.4 | 2.4 → 2.4 | |
| Seeders; drawn controls; starts in the outage | 1.3; 0.7; 0.6 | 1.0; 0.8; 0.6 | |
| The slowest 80 starts: early; seeders; drawn controls; others | 48; 12; 10; 10 | 29; 13; 13; 25 | |

The herd's limit is 1.9 s, as 200 starts share its one plain start.

**What changed.** Early starts now settle at or near plain `java`'s speed, and leave less work undone. They take longer to reach that higher speed, so the loss by a start's own speed hardly fell. In the two releases it moved by less than the machines differ. The next release's old 7.9 s was flattered by slow controls. The slowest 1% of its publishes took 277 ms in place of 48, which we have not explained. A late start of the first release validates for 0.87 s at both commits.

**What stands in the way**

- **Seeding takes longer than a plain warm-up.** A first release's builds were seeded by 204 and 240 s, and the next one's both by 118 s, where plain `java` is warm after 58 s. A seeder's core is full, and it spends 45 s in C2 where plain `java` spends 25. Of its compiles, 36% were dropped as another seeder's. Eleven of the first release's 13 were still below 90% at 145 s, against four before, though the herd's seeders were no slower.
- **So an unseeded herd still loses more than plain `java`,** by 7 s of work not served. Each start runs 21 s of its own C2 before it is at full speed, and pays 3 s for the agent and 2 s for the nodes.
- **A late start loses 5.1 to 5.7 s, against a floor of 1.6.** Its core is busy throughout, with 1.6 s in the agent and 1.0 s in the JVM's compilers. That alone is over twice the limit.
- **The nodes' 2.4 s a start is as before,** and about half of it serves the recorder.

**`savings`** had a verdict on one build of the first release, from 677 s on: 49 CPU seconds saved by a start (27 to 72), at a steady speed of 106% (75 to 150). The lab has 37 s and 101%. The other build had only four controls, and stayed `unknown`. The next release was alike: 45 s (29 to 61) and 115% (69 to 192) for one build, where the lab has 40 s and 101%. So the intervals hold the lab's figures, but are too wide to judge a speed. The herd's three cohorts of 67 are too small to be measured.

**A wrong reading.** We first took "0% seeded" after ten minutes for a seeding that had not ended. At 196bc641 that column stayed at 0% for any automatic seeding, so when those seeders were done is not known.

## The question a third time, at 160ad050

The release's figures are taken at this commit. Do the gates for a rollout hold at full size, under the same faults, and what does a fleet of 4,000 gain? Both releases, the seeded herd of 800 and the unseeded herd of 200 run again as above. We also sample for the two things that were not explained: the next release's slow publishes, and the seeders that were still slow at 145 s.

The commands and faults were the same, on new virtual machines with AMD EPYC processors of family 25, model 17 (Zen 4), and Temurin 25.0.3. Their hosts were busy: a node lost up to 37% of its cores to them for minutes. Each case ran once. The nodes of [another test](the-cache-at-a-companys-size.md) ran meanwhile, on machines of their own.
All 2,483 million answers matched plain `java`'s, no start failed, and all 80,737 saved publishes were fetched by name. The recorder's promises held in all four runs.

### The gates

| Gate | Asked | At 160ad050 | |
| --- | --- | --- | --- |
| Times less lost than plain `java`, a first release | 4.5 | 3.0 (15.0 s against 45.1); 3.1 to 3.2 without the recorder | **Missed** |
| The next release | 7 | 4.0 (11.3 s against 45.0); 4.1 to 4.3 without the recorder | **Missed** |
| Starts of 800 that never held 90%, beyond the controls' share of 3% | None | 21, of which 11 are seeders; 2 | **Missed** |
| Steady speed of the starts in a first release's first 25 s | 97% | 93%, of 22 starts | **Missed** |
| A seeded herd of 800 while the two busiest nodes die, of a lone start's loss | 1.1 | 1.50 (6.88 s against 4.59) | **Missed** |
| Seeding the next release, of the first's time | 35% | By 128 s, against 209 s for one build and over 291 s for the other | **Missed** |
| A seeder's peak memory, of plain `java`'s, median | 130% | 119% (385 MB against 324) | Met |

### The table

| b534af4c → 160ad050 | First release | Next release | Unseeded herd of 200 |
| --- | --- | --- | --- |
| **Lost capacity a start, mean, with the nodes (s)** | 13.7 → **15.0** | 10.3 → **11.3** | 48.9 → **49.2** |
| Times the limit | 7.6 → 8.3 | 6.1 → 6.7 | 25 → 26 |
| Plain `java` (s) | 44.6 → 45.1 | 43.7 → 45.0 | 43.1 → 44.3 |
| Not served in 145 s, without the nodes (s) | 13.8 | 12.0 | 51.1 |
| The same, by plain `java` | 50.4 | 51.7 | 46.5 |
| Steady speed, % of the controls' | 100.6 → 99.5 | 101.0 → 97.9 | |
| Steady speed, % of the twins' | 99.9 | 101.1 | 99.6 → 99.1 |
| Of starts in the first 25 s that do not seed | 93 → 93 | 99 → 95 | 100 → 100 |
| Starts that never held 90% | 19 → 45 | 10 → 26 | 3 → 8 |
| **Seconds from a launch: 50%; 90%; the last** (160ad050) | | | |
| The pack is complete | 2.0; 2.9; 32 | 1.7; 2.6; 32 | 0.5; 0.7; 1.5 |
| The first answer | 4.8; 6.6; 14 | 4.2; 5.8; 19 | 5.5; 7.2; 13 |
| Full speed | 9.5; 55; 141 | 7.5; 25; 135 | 60; 82; 127 |
| Full speed, of a seeder | 121; 134; 135 | 102; 117; 126 | 107; 119; 119 |
| Full speed, of a plain control | 66; 85; 111 | 59; 80; 128 | |
| **Single requests (ms): typical; slowest 1%; the last** (160ad050) | | | |
| A fetch | 14; 65; 363 | 11; 52; 360 | 11; 88; 179 |
| A publish | 36; 119; 293 | 29; 121; 484 | 22; 376; 471 |
| From a save to a follower | 95; 300; 482 | 87; 254; 582 | 42; 147; 253 |
| **A start's core until full speed, quickest 90% (s)** | 11.5 → 13.2 | 8.2 → 8.4 | 62.4 → 58.9 |
| Computing: the service; the agent; C1; C2; the collector | 7.1; 1.7; 0.9; 1.6; 0.3 | 4.7; 1.4; 0.6; 0.5; 0.3 | 28.8; 1.5; 3.3; 20.1; 0.5 |
| Waiting: for the disk or the cache; for the core | 0.00; 1.7 | 0.00; 0.9 | 0.00; 4.6 |
| The nodes' CPU time (s) | 1,920 → 1,968 | 1,919 → 1,879 | 380 → 386 |
| **Seconds of the mean loss:** later starts | 4.3 → 4.6 | 3.8 → 4.2 | |
| Early starts | 4.4 → 5.7 | 1.8 → 2.1 | |
| The nodes | 2.4 → 2.5 | 2.4 → 2.3 | |
| Seeders; drawn controls; starts in the outage | 1.1; 0.5; 0.6 | 1.2; 0.8; 0.6 | |

Nothing is better than at b534af4c, and both releases lost about a tenth more. One run on other machines cannot tell that from the hosts. The largest change is in a first release's early starts, whose seeders lost their core for 23 s of 145, against 15 s before. An heir reached its full speed after 102 s in place of 79, on about the same CPU time in its compilers, and we do not know why.

### The seeded herd

Just before the herd, 792 starts ran on the same machines, a machine every quarter of a second. One machine was late, and refused the run. Both columns leave out the drawn controls, which were 25 and 17.

| | Lone starts | The herd |
| --- | --- | --- |
| Lost capacity, mean (s) | 4.59 | 6.88 |
| The pack of 10 MB is complete: 50%; 90%; the last (s) | 1.8; 2.3; 4.3 | 6.5; 9.3; 11.0 |
| The first answer | 4.1; 5.1; 7.1 | 4.7; 6.5; 9.2 |
| Full speed | 6.7; 9.8; 21 | 9.5; 12.8; 20 |
| C1; C2, until then (s) | 0.5; 0.3 | 1.0; 0.8 |

The two nodes fell silent between 1.0 and 2.3 s, so the other three had nearly all of 8 GB to send. Two of them sent 0.4 GB a second, and the third, which lost half of its cores to its host, sent 0.1. Each used about 0.6 cores, so the time went to the tunnels. At 196bc641 the fault came at 3 s, when five nodes had sent half of the packs, and the ratio was 1.09. So the gate depends on the network: it takes packs that are complete in about 3 s, or 7 Gbit/s from each of three nodes. The recorder's slowest fetch took 1.1 s, and its slowest delivery 1.6 s.

### What was unexplained

- **The publishes of 277 ms were the recorder's own.** It begins with a burst on a cold JVM. In that run the burst had 34 of 3,303 publishes, just over 1%, and so it made the percentile. Without the first second, the slowest 1% took 55 ms, against 44 before. The unseeded herd's 376 ms is of a short record too.
- **A first release's seeders are slow at 145 s because they are still compiling.** Again 11 of 13 were below 90%, at 10 to 69%. Samples every 10 s show C2 taking 0.4 s of each second until the load ends, and going on for 10 to 70 s after it. By then a seeder has spent 44 s in C2, 13 s in the agent and 6 s in C1, where plain `java` spends 31 s in all. Its speed jumps only near the end of that work, which comes at about 145 s, so a few seconds of a busy host decide on which side it falls. Heirs were done in time: 11 of 13 were above 90%.
- **The recorder costs less than we said.** With no instance, the five nodes used 0.47 cores. With only the recorder and its `status` and `savings`, they used 0.92 before the next release, and 1.5 after either release, which includes some renewing of packs. That is 0.4 to 0.9 s of the nodes' 2.4 s a start. Our "about half" had counted the idle nodes as the recorder's.

### `savings`

It gave no verdict on any of the four builds. The first release drew only 8 controls, all after 300 s, and two of them settled. For one build of the next release it had six controls at the end, and said that a start saves 34 CPU seconds (18 to 51), at a steady speed of 93% (78 to 111). The lab has 40 s and 98%, so the intervals hold its figures. The lab cuts an instance's load at 145 s, which leaves a control little time to settle.

### What a fleet of 4,000 gains

These are extrapolated, and count the nodes, the seeders and the controls.

| Cores gained | First release | Next release |
| --- | --- | --- |
| By the starts, while 800 start in ten minutes | +40 | +45 |
| By the steady speed, against the controls | -20 | -87 |
| **In a rollout** | **+20** | **-42** |
| **Without a rollout** | **-20** | **-87** |

The controls give the steady speed to 1.3 points, or 50 cores. Against the twins it is worth -4 and +44 cores, and the next release's controls ran 3% faster than their twins. So the gain of the starts is sure, and these runs show neither a gain nor a loss in steady speed.

## The question a fourth time, after the work was divided anew

Seeders now compile in another order and share their lists, early starts take code differently, the nodes do less, and no start is a control. Do the gates for a rollout hold at full size under the same faults, and what is the largest part that is left? As before, one machine cannot keep 220 instances busy on a core each. A rehearsal on two machines of eight cores comes first, so that the large cluster is held only for its runs.

### The runs

The commands, the faults and the recorder's load were those above, and the partition came at 54 s. Each case ran once, with these differences:

- Both releases ran at 3b5ddbe0, at the same time, each on 28 machines (Zen 4) and five nodes of its own. The next release's cache had been seeded by 56 starts of builds 1 and 2, and not by a rollout of 800.
- Both herds ran at 98a363a0 on 100 machines (Zen 5). The unseeded one had 800 starts, and seeded the cache for the other. The lone starts and the seeded herd had `--auto-seed`. The two nodes that fell silent, between 0.6 and 2.2 s, were not chosen as the busiest.
- Two changes came later and make seeding longer: a first release's seeder [waits for a quiet spell again](bugs/long-boot-finishes-a-first-seeder.md) before it says that it is done, and [an heir takes more care](a-quicker-heir.md).

All 4,035 million answers matched plain `java`'s, no start failed, and every saved publish was fetched by name. The recorder's promises held in both releases. The unseeded herd had no recorder. In the seeded one we ended it before its last audit, and its other checks held.

### The gates

| Gate | Asked | 160ad050 | Now | |
| --- | --- | --- | --- | --- |
| Times less lost, a first release | 5 | 3.0 | 4.7 (8.8 s against 41.8); about 5.4 without the recorder | **Missed** as measured |
| The next release | 7 | 4.0 | 5.3 (7.3 s against 38.8); about 6.3 without the recorder | **Missed** |
| A first release's two builds are seeded (s) | 90 | 209; over 291 | 79; over 129, when we stopped looking | **Missed** |
| The next release's | 45 | By 128 | 71; 93 | **Missed** |
| An unseeded herd's work not done, with the nodes, of plain `java`'s | 100% | 114% | 88% (37.3 s against 42.5) | Met |
| A seeded herd, of a lone start's loss | 1.1 | 1.5 | 1.18 (4.72 s against 3.99) | **Missed** |
| A late start's loss (s) | No worse | 5.1 to 5.7 | 4.8; 4.2 | Met |

### The table

| | First release | Next release | Unseeded herd | Seeded herd |
| --- | --- | --- | --- | --- |
| **Lost capacity a start, mean, with the nodes (s)** | **8.8** | **7.3** | **36.4** | **4.8** |
| The limit (s); times the limit | 1.8; 4.9 | 1.7; 4.3 | 1.7; 21 | 1.7; 2.8 |
| Plain `java` (s): twins; controls | 41.8; 43.1 | 38.8; 40.6 | 40.5 | |
| Steady speed, % of the controls'; of the twins' | 101.6; 104.1 | 101.5; 107.8 | -; 100.0 | |
| Starts that never held 90%: of 800; of the 100 controls | 10; 4 | 3; 0 | 14 | |
| **Seconds from a launch: 50%; 90%; the last** | | | | |
| The agent runs | 0.27; 0.37; 1.4 | 0.26; 0.36; 0.7 | 0.28; 0.37; 0.8 | 0.23; 0.35; 1.4 |
| The pack is complete | 1.3; 2.0; 34 | 1.2; 1.8; 32 | 0.5; 0.6; 1.0 | 3.2; 4.8; 5.8 |
| The first answer | 4.0; 5.9; 13 | 4.0; 5.4; 19 | 5.9; 7.0; 9.3 | 4.4; 5.6; 8.7 |
| Full speed | 7.0; 22; 132 | 6.8; 14; 110 | 52; 60; 120 | 7.4; 10; 24 |
| **Single requests (ms): typical; slowest 1%; the last** | | | | |
| A fetch | 6; 22; 331 | 6; 34; 324 | | 10; 265; 1,124 |
| A publish | 12; 50; 436 | 11; 41; 1,234 | | 23; 390; 672 |
| From a save to a follower | 37; 105; 315 | 33; 113; 167 | | 19; 706; 706 |
| **A start's core until full speed, quickest 90% (s)** | 7.7 | 7.0 | 50.5 | 7.1 |
| Computing: the service; the agent; C1; C2; the collector | 4.2; 1.4; 0.6; 0.4; 0.3 | 3.9; 1.4; 0.5; 0.2; 0.3 | 24.3; 1.6; 3.7; 16.4; 0.6 | 3.7; 1.3; 0.6; 0.4; 0.3 |
| Waiting: for the disk or the cache; for the core | 0.00; 0.9 | 0.00; 0.7 | 0.00; 4.0 | 0.00; 0.9 |
| **A seeder's core until full speed (s):** the service; the agent; C1; C2; others | 28; 10; 5; 24; 10 | 13; 9; 3; 24; 3 | 28; 10; 4; 25; 4 | |
| Peak memory, median (MB): a seeder; a start of the first 15 s; a late one; plain | 391; 381; 307; 322 | 377; 330; 305; 322 | 392; 378; -; 322 | -; -; 309; - |
| The nodes' CPU time (s); sent (GB) | 1,560; 17.4 | 1,680; 11.1 | 301; 15.6 | 39; 8.3 |
| **Seconds of the mean loss:** 609 later starts | 3.7 | 3.2 | | |
| 154 early starts | 2.2 | 1.2 | | |
| The nodes, with the recorder | 2.0 | 2.1 | | |
| Six seeders; 31 starts in the outage | 0.5; 0.5 | 0.3; 0.5 | | |
| The slowest 80 starts: early; seeders; in the outage; others | 45; 6; 14; 15 | 34; 6; 23; 17 | | |

| Mean loss of a start that was launched at (s) | 0 to 15 | 15 to 30 | 30 to 45 | 45 to 80, with the partition | 80 to 120 |
| --- | --- | --- | --- | --- | --- |
| First release | 31.5 | 19.8 | 10.5 | 9.7 | 4.5 |
| Next release | 9.8 | 5.8 | 4.6 | 8.0 | 4.0 |

**The recorder's share** is an estimate. Idle nodes used 0.15 cores. With only the recorder they used 1.5 to 1.8, and amid the first release's later starts 1.4 to 1.5, so the two loads share work and do not add up. Taking 1.0 to 1.25 s off leaves 0.7 to 1.15 s a start. The unseeded herd, which had no recorder, cost the nodes 0.38 s a start in 145 s.

**Halfway,** at d3e7e2b4, the first release lost 9.1 s a start, and its builds were seeded after 89 and 113 s. At 451a73d3 an unseeded herd of 224 on Zen 4 left only 51% of plain `java`'s work undone. But there C2 rested for up to 2 s after the last entry, which breaks the 200 ms, so that figure is void and the rest was cut to 150 ms.

### What stands in the way

- **A later start is half of the loss, and its core is full.** Of its 4.2 to 4.8 s, the agent takes 1.4 and the JVM's compilers 0.7. [The rest](a-warm-starts-remainder.md) is mostly the service's own loading of classes. For the next release's gate all else together could take 2.3 s, and early starts, seeders and the outage alone take 2.0.
- **No hot code exists for the first 30 s of a first release.** The seeder's boot and profiles take 15 to 22 s, which [more seeders cannot divide](sharing-the-hot-list.md). A shorter wait cost three points of steady speed.
- **A seeder's core is full for 65 s, and an heir's for 45.** A build is seeded when the last of three cohorts is, and that one's first start came at 7 or 10 s, on whichever host. The first release's slower build had 94% of its entries by 85 s. We do not know why its seeder had not said that it was done by 129 s, and it was by the end.
- **An unseeded herd's C2 goes on between the feed's batches,** which come 250 to 400 ms apart, and so it still compiles for 16 s. A seeder that publishes evenly, or says within each 200 ms that more is coming, might bring back the 51%.
- **A seeded herd waits for bytes.** Three nodes sent nearly all of 8.3 GB, and the median pack took 3.2 s in place of 1.2. The gate takes a smaller pack, or relays.
- **The nodes each compress and plan the same packs,** [about four times an entry](what-a-rollout-costs-the-nodes.md), and used 4.6 cores during a seeding.
