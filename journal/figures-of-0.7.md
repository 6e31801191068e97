# The figures of 0.7 for single starts

**Question.** What does one start of 160ad050 lose, and how fast does it settle, beside plain `java` and beside cd585b2e? *New* is the first of those commits, and *old* the second.

## How they were taken

Each *sitting* had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else. Each processor was of family 25, model 1. The JDK was Temurin 25.0.3. Every JVM had `-Xmx512m` and transparent huge pages, unless its row says otherwise. The lab checked every answer against plain `java`'s, and [its page](../lab/README.md#timing-starts) defines the terms.

```sh
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
mvn -q -B -T8 -Dquick -DskipTests -Psamples package
for part in seed large small rest table; do lab/src/test/sh/figures.sh ../old /tmp/figures $part 850; done
```

The script was the only change on top of 160ad050. Both versions ran under the new lab and samples. They shared one pool of cores and the same twins, and each pair lasted 8 s or more. The part `rest` had only 377 s.

These limits hold for all tables:

- `lab compare` cannot use `--auto-seed`. Its seeders have `--seed` and two cores, and the lab vouches for them.
- About 27 cores were busy, which slows a start. Compare seconds only within one sitting.
- The two versions' starts were queued as their nodes got ready, and did not strictly take turns. Old and new shop overlap in lost capacity, so their ratio is uncertain by about a tenth.
- Each part ran into its time limit, and the next went on from what was kept. The lab killed what still ran, which it logs as status 137, and those runs do not count. Each part starts new twins, so plain `java` has up to nine starts, and some are from another part than the warm ones.
- In the first sitting the cores waited for the host for 739 s in all in the part `seed`, and for 169, 29 and 2 s in the others. So its seeding times may be long.
- We took no floors, and no latencies of warm starts.

## The first sitting: JDK 25

No answer was wrong, nothing crashed, and every timed start of either version reported `warm` 1. None of the 150 new starts in the next table settled below 90%, and 2 of the 80 old ones did.

### Steady speed and memory

Both are in percent of plain `java`'s. A speed is the mean of all pairs, with their range. The new version has three seeders with five starts each. So has the old one for shop and payments, and elsewhere it has one seeder with five starts. No old seeder of documents finished within the part `seed`.

| Service | Shape | Old | New | Each new seeder | Below 90%: old; new | Memory: old; new | Our heap (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 98.1 (94 to 104) | 101.9 (97 to 107) | 100, 102, 104 | 0 of 15; 0 of 15 | 96; 96 | 1.9 |
| Payments | Usual | 101.0 (98 to 105) | 104.8 (101 to 112) | 103, 108, 104 | 0 of 15; 0 of 15 | 96; 98 | - |
| Shop | Small | 98.6 (96 to 101) | 112.7 (111 to 115) | 113, 113, 112 | 0 of 15; 0 of 15 | 96; 96 | 2.1 |
| Shop | Usual | 98.3 (88 to 101) | 110.0 (96 to 116) | 111, 105, 114 | 1 of 15; 0 of 15 | 100; 101 | 5.3 |
| Documents | Small | - | 103.2 (99 to 110) | 103, 105, 102 | -; 0 of 15 | -; 96 | 1.5 |
| Documents | Usual | - | 102.7 (97 to 109) | 104, 103, 101 | -; 0 of 15 | -; 101 | 1.7 |
| Quotes | Small | 96.1 (95 to 98) | 106.4 (100 to 110) | 108, 107, 105 | 0 of 5; 0 of 15 | 103; 104 | 1.6 |
| Quotes | Usual | 94.6 (92 to 96) | 107.6 (102 to 112) | 108, 106, 108 | 0 of 5; 0 of 15 | 69; 70 | 1.7 |
| Parcels | Small | 94.1 (93 to 95) | 98.5 (97 to 101) | 98, 99, 98 | 0 of 5; 0 of 15 | 98; 99 | 1.8 |
| Parcels | Usual | 91.2 (89 to 93) | **95.1 (92 to 98)** | 96, 96, 94 | 1 of 5; 0 of 15 | 58; 57 | 2.4 |

Shop's heap in the small shape read 5.2 MB against the first three twins, and 2.1 against all. So that column is uncertain by some megabytes.

### Lost capacity

These are the seconds of the median start, by plain `java`'s speed. The ranges in brackets go by each start's own speed.

| Service | Shape | Plain | Old | New | Of old | Times less than plain |
| --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 43.9 (40.2 to 46.7) | 4.51 (3.6 to 5.6) | 3.69 (3.1 to 4.7) | **82%** | 11.9 |
| Payments | Usual | 13.0 (11.4 to 16.7) | 2.56 (2.0 to 3.1) | 2.21 (1.9 to 3.0) | **86%** | 5.9 |
| Shop | Small | 260.5 (239.6 to 300.0) | 17.64 (12.6 to 18.4) | 14.64 (12.3 to 22.4) | **83%** | 17.8 |
| Shop | Usual | 96.9 (94.5 to 98.8) | 10.88 (9.4 to 12.9) | 9.65 (8.5 to 10.5) | **89%** | 10.0 |
| Documents | Small | 78.9 (64.6 to 91.0) | - | 5.02 (3.2 to 6.5) | - | 15.7 |
| Documents | Usual | 17.2 (14.4 to 18.9) | - | 2.06 (1.7 to 2.6) | - | 8.3 |
| Quotes | Small | 79.7 (64.4 to 93.8) | 7.60 (7.1 to 10.1) | 6.69 (5.9 to 8.3) | 88% | 11.9 |
| Quotes | Usual | 32.6 (28.4 to 40.8) | 5.70 (4.7 to 5.6) | 4.33 (3.7 to 11.2) | 76% | 7.5 |
| Parcels | Small | 30.9 (29.7 to 31.2) | 4.90 (3.9 to 4.9) | 4.08 (3.4 to 5.4) | 83% | 7.6 |
| Parcels | Usual | 12.2 (12.0 to 14.7) | 4.37 (2.4 to 3.4) | 2.85 (2.4 to 6.2) | 65% | 4.3 |

The gate of 70% for shop and payments is missed. The 65% of parcels comes from the old code's low speed: by their own speeds, old lost 2.62 s and new 2.78 s.

### What it costs

The first three columns are medians. The last two are means over a start's whole life of 25 s or more, with its pair. The agent's CPU time is that of the threads named `fleetwarm-*`, and "lost again" is the statistic `lost` over `installs`.

| Service | Shape | First answer (s): plain; old; new | Pack (MB): old; new | Seeding (s): old; new | Agent's CPU (s): old; new | Lost again (%): old; new |
| --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | 4.8; 3.4; 2.9 | 10.0; 10.6 | 93; 101 | 1.39; 1.33 | 2.5; 2.6 |
| Payments | Usual | 2.5; 2.2; 2.0 | 10.5; 11.2 | 76; 94 | 1.41; 1.39 | 2.6; 2.3 |
| Shop | Small | 22.3; 14.3; 13.0 | 25.8; 26.5 | 469; 338 | 3.71; **3.09** | 2.2; 1.6 |
| Shop | Usual | 10.0; 9.3; 8.8 | 35.7; 27.8 | 543; 343 | 3.90; **3.10** | 2.1; 1.6 |
| Documents | Small | 1.6; -; 2.5 | -; 15.9 | -; 153 | -; 1.93 | -; 2.2 |
| Documents | Usual | 0.8; -; 1.1 | -; 17.0 | -; 146 | -; 1.68 | -; 2.2 |
| Quotes | Small | 10.7; 6.5; 5.6 | 15.0; 15.9 | 155; 162 | 1.78; 1.53 | 3.0; 2.3 |
| Quotes | Usual | 5.2; 4.2; 3.8 | 15.4; 16.6 | 132; 138 | 1.88; 1.45 | 2.5; 2.0 |
| Parcels | Small | 5.7; 3.8; 3.4 | 7.6; 8.1 | 73; 84 | 1.35; 1.27 | 3.2; 2.7 |
| Parcels | Usual | 2.9; 2.4; 2.4 | 8.0; 8.6 | 62; 83 | 1.36; 1.17 | 2.9; 2.6 |

### With the JDK's AOT cache

The lab trained each cache under load, until the compilers were idle. Speeds are in percent of plain `java`'s without one.

| Service | Shape | Start | Starts | Speed | Lost (s) | Of old's without one | First answer (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | Small | Plain | 3 | 92.1 (91 to 94) | 48.8 (43.9 to 48.4) | | 2.9 |
| Payments | Small | New | 15 | 108.3 (103 to 113) | 3.51 (3.4 to 4.6) | **78%** | 2.9 |
| Payments | Usual | Plain | 1 | 88.3 | Infinite; 13.5 by its own speed | | 1.7 |
| Payments | Usual | New | 12 | 107.5 (100 to 113) | 1.74 (1.5 to 2.2) | **68%** | 1.6 |
| Shop | Small | Plain | 3 | 97.3 (97 to 98) | 267.3 (219.6 to 266.2) | | 7.7 |
| Shop | Small | New | 0 | - | - | - | - |

**Shop could not be seeded with its AOT cache.** All twelve seeders said `not seeding: this JVM is not supported: C2 does not compile its probe`. That was a bug, and e73d7a96 fixes it.

### Every start

Each is its speed, and the seconds that it lost by its own speed, in the order in which they ended.

| Row | Each seeding (s) | Starts |
| --- | --- | --- |
| Payments, small, new | 101, 102, 100 | 97/4.7 98/4.3 103/4.4 102/4.1 101/3.7 101/3.1 102/3.3 102/3.4 104/3.5 99/3.4 103/4.0 102/3.8 102/3.1 107/4.0 106/3.8 |
| Payments, small, old | 92, 93, 275 | 99/5.6 101/4.7 95/5.0 94/4.4 96/4.4 95/4.7 94/3.7 98/3.6 95/3.9 98/4.4 102/4.7 99/5.3 104/4.0 101/4.4 101/5.1 |
| Payments, small, AOT | 112, 110, 95 | 103/3.4 106/3.5 110/3.6 109/3.6 112/3.4 109/3.8 109/4.3 108/4.1 103/4.2 110/3.6 113/4.6 107/4.1 110/3.5 108/3.7 108/3.8 |
| Payments, usual, new | 98, 94, 91 | 105/2.2 102/2.2 104/2.3 101/1.9 102/2.5 107/2.3 107/2.2 103/2.0 110/2.2 112/2.3 104/2.7 103/2.6 105/2.5 103/2.5 104/3.0 |
| Payments, usual, old | 89, 70, 76 | 104/2.0 100/2.3 100/2.9 98/2.5 102/2.4 105/2.8 102/2.6 100/2.1 102/3.0 101/2.8 101/3.1 101/2.9 99/2.7 104/2.6 99/2.4 |
| Payments, usual, AOT | 115, 86, 82 | 113/2.2 110/2.1 111/2.0 103/1.9 107/1.7 112/1.6 100/1.8 108/1.9 103/1.5 111/1.6 108/2.0 105/1.8 110/1.9 107/2.2 |
| Shop, small, new | 334, 338, 349 | 111/12.3 112/13.5 113/14.1 114/14.9 114/16.5 111/13.7 111/15.4 111/14.1 114/14.1 112/15.4 115/15.1 112/15.4 112/14.7 114/22.4 113/18.6 |
| Shop, small, old | 455, 470, 469 | 96/13.6 98/14.0 98/12.6 96/14.1 98/12.8 99/17.8 99/17.7 99/17.8 100/18.0 99/18.4 98/17.4 101/18.4 100/17.6 99/16.0 98/17.7 |
| Shop, usual, new | 336, 343, 442 | 96/8.9 113/9.2 109/10.0 96/8.5 111/10.5 111/10.1 113/9.5 111/9.2 115/10.0 106/9.8 112/9.9 115/10.1 116/9.9 113/9.9 114/9.8 |
| Shop, usual, old | 531, 543, 544 | 100/11.8 99/11.2 98/10.3 99/12.9 88/10.8 100/11.7 100/10.7 101/10.9 99/11.5 99/9.9 99/10.8 98/10.8 96/9.4 100/10.0 99/10.3 |
| Documents, small, new | 162, 144, 153 | 101/3.2 100/6.5 108/3.9 104/5.6 104/5.2 99/5.6 103/5.7 106/5.1 101/5.1 102/5.2 105/5.9 99/4.4 110/3.8 99/4.9 107/5.4 |
| Documents, usual, new | 146, 138, 149 | 105/1.8 102/2.5 105/1.9 104/2.3 109/2.2 104/2.2 99/2.1 106/2.6 102/2.0 102/1.8 101/2.1 97/2.6 104/1.7 103/2.0 99/2.0 |
| Quotes, small, new | 191, 159, 162 | 107/5.9 110/6.8 110/6.6 107/7.0 106/6.2 108/6.9 106/7.2 101/6.3 107/6.5 105/7.3 100/8.3 106/7.7 107/7.9 109/7.1 106/7.3 |
| Quotes, small, old | 155 | 95/7.1 98/7.4 96/8.4 96/7.6 96/10.1 |
| Quotes, usual, new | 145, 136, 138 | 112/4.3 109/3.9 105/3.7 108/11.2 108/3.8 105/4.7 108/4.7 105/4.8 102/4.3 109/3.8 111/4.8 112/4.6 107/5.1 107/4.2 106/4.5 |
| Quotes, usual, old | 132 | 94/5.3 96/5.7 96/5.5 96/4.7 92/4.7 |
| Parcels, small, new | 82, 89, 84 | 97/4.1 97/3.6 98/4.7 99/3.6 98/4.1 97/5.4 99/3.4 100/3.9 99/4.2 101/4.1 99/4.3 97/3.7 100/4.4 100/3.5 97/3.5 |
| Parcels, small, old | 73 | 95/3.9 95/4.4 93/4.9 93/4.9 94/4.8 |
| Parcels, usual, new | 80, 83, 84 | 98/2.8 96/2.8 95/3.0 95/2.7 95/2.8 97/2.4 95/2.8 95/2.8 96/2.7 96/2.8 93/2.6 92/2.5 95/5.9 93/5.8 96/6.2 |
| Parcels, usual, old | 62 | 93/2.6 92/2.4 90/3.4 92/2.9 89/2.4 |

Two of the fourteen starts of payments with an AOT cache in the usual shape were logged, but are not in the lab's table. We take it that the time limit came between the two.
The five old starts of shop in the small shape that ended first lost 12.6 to 14.1 s, and the other ten 16.0 to 18.4 s. The machine may have been emptier for them. We did not look for the cause.

[The plot](../docs/start.svg) shows this sitting's median starts of payments in the small shape. The time ran out before routes, ZGC and OpenTelemetry's agent had any warm start.

## The second sitting: routes, JDK 21 and the rest

```sh
export JAVA21_HOME=/path/to/conda-forge/openjdk-21.0.10    # for the build too
for part in kernels agents options tables; do lab/src/test/sh/figures.sh ../old /tmp/figures $part 850; done
```

This was 160ad050 too. Four commands ran at once, each on its own cores. The cores waited 42 s in all for the host. No answer was wrong, nothing crashed, and every timed start of `lab compare` reported `warm` 1. None of the new ones settled below 90%, and one old start of routes did.

Speed and memory are in percent of plain `java`'s on the same JDK and with the same collector and agent. Except for routes on JDK 25, plain `java` has only **two** starts in a row, where a fair ratio needs three, and the lab's median is the slower one. So each row gives both. Quotes on JDK 21 in the usual shape has four.

| Service | Setting | Starts | Speed | Each seeder | Lost (s), plain | Lost (s), ours | First answer (s): plain; ours | Memory | Pack (MB) | Seeding (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Routes | Small | 15 | 105.2 (100 to 111) | 107, 104, 104 | 14.2 (12.7 to 14.5) | 2.85 (1.7 to 4.2) | 1.8; 1.8 | 99 | 3.8 | 55 |
| Routes | Small, old | 5 | 96.4 (89 to 100) | 96 | The same | 3.95 (3.2 to 4.3) | 1.8; 2.3 | 101 | 3.6 | 38 |
| Routes | Usual | 15 | 104.0 (98 to 107) | 105, 102, 105 | 3.9 (3.5 to 5.1) | 1.17 (1.0 to 1.8) | 0.9; 1.0 | 71 | 4.2 | 50 |
| Routes | Usual, old | 5 | 102.1 (100 to 103) | 102 | The same | 1.34 (1.3 to 1.6) | 0.9; 1.1 | 69 | 3.9 | 38 |
| Payments | JDK 21, small | 9 | 99.2 (98 to 101) | 99, 100, 99 | 40.6, 47.1 | 5.18 (4.8 to 5.6) | 5.1; 3.7 | 97 | 11.3 | 88 |
| Payments | JDK 21, usual | 9 | 98.7 (97 to 99) | 98, 99, 99 | 13.4, 16.3 | 3.00 (2.2 to 3.5) | 2.6; 2.4 | 99 | 11.4 | 85 |
| Shop | JDK 21, small | 6 | 106.4 (106 to 108) | 106, 107 | 297.1, 300.7 | 17.28 (16.7 to 19.4) | 25.5; 13.8 | 98 | 28.5 | 353 |
| Shop | JDK 21, usual | 6 | 110.0 (108 to 112) | 110, 110 | 126.1, 135.9 | 12.63 (11.8 to 16.5) | 13.0; 10.8 | 82 | 40.8 | 421 |
| Routes | JDK 21, small | 9 | 105.5 (103 to 111) | 106, 106, 105 | 13.0, 16.5 | 1.91 (1.5 to 3.1) | 2.0; 1.8 | 96 | 4.5 | 48 |
| Routes | JDK 21, usual | 9 | 101.5 (98 to 106) | 100, 102, 103 | 3.4, 4.1 | 1.26 (1.2 to 1.9) | 0.9; 1.1 | 72 | 4.4 | 48 |
| Documents | JDK 21, small | 9 | 98.7 (94 to 109) | 103, 97, 96 | 67.9, 76.9 | 5.15 (4.6 to 5.3) | 1.7; 2.6 | 96 | 17.1 | 150 |
| Documents | JDK 21, usual | 9 | 100.1 (97 to 105) | 99, 102, 99 | 16.2, 27.3 | 2.39 (2.0 to 2.7) | 0.8; 1.4 | 98 | 17.3 | 126 |
| Quotes | JDK 21, small | 9 | 109.1 (107 to 113) | 108, 107, 112 | 75.6, 87.8 | 7.44 (7.4 to 8.5) | 11.8; 6.3 | 101 | 16.9 | 153 |
| Quotes | JDK 21, usual | 9 | 104.4 (101 to 109) | 104, 103, 106 | 31.6 (31.0 to 43.5) | 5.25 (4.4 to 5.6) | 5.2; 4.3 | 72 | 17.2 | 163 |
| Parcels | JDK 21, small | 9 | 99.6 (96 to 102) | 101, 99, 99 | 39.2, 42.5 | 5.77 (4.8 to 8.5) | 5.6; 4.4 | 98 | 8.5 | 85 |
| Parcels | JDK 21, usual | 9 | **94.6 (93 to 96)** | 94, 94, 95 | 14.9, 15.3 | 3.47 (2.7 to 4.5) | 3.3; 2.9 | 61 | 9.0 | 78 |
| Quotes | OpenTelemetry, small | 8 | 105.3 (101 to 110) | 107, 104 | 141.8, 145.3 | 18.94 (17.0 to 20.3) | 28.9; 16.6 | 104 | 23.5 | 340 |
| Payments | ZGC, two cores | 9 | 104.1 (101 to 108) | 103, 104, 105 | 13.9, 14.2 | 3.41 (2.9 to 5.0) | 3.1; 2.5 | 98 | 11.0 | 92 |
| Routes | ZGC, two cores | 9 | 106.2 (102 to 110) | 108, 105, 105 | 3.5, 4.1 | 2.00 (1.6 to 2.7) | 1.2; 1.5 | 96 | 4.4 | 47 |
| Payments | Default pages, small | 9 | 112.4 (107 to 125) | 111, 114, 113 | 50.8, 56.8 | 4.35 (4.1 to 5.1) | 5.4; 3.8 | 99 | 10.6 | 90 |
| Routes | Default pages, small | 9 | **110.0 (107 to 112)** | 110, 109, 111 | 14.0, 15.9 | 2.36 (2.1 to 3.6) | 2.2; 2.0 | 102 | 4.0 | 37 |

With default pages the host was in `madvise` mode and only the launcher asked for huge pages, so those two rows include a gain that is not the cache's.

Over both sittings, the twelve rows of JDK 25 have a mean speed of **104.3%**: 104.7 in the small shape and 104.0 in the usual one. The twelve of JDK 21 have **102.3%**. The slowest is parcels in the usual shape, at 95.1 and 94.6%, which misses the gate of 98%. We did not look for the cause.

**The row beside Datadog's agent is void.** One of its two seeders refused with `C2 does not compile its probe`, as shop's had. The other's four starts ran at 106 to 109%, and lost 18.3 to 20.4 s where plain `java` lost 123 and 137 s.
The failed seeder's log also has an uncaught `JsonDataException` in Datadog's thread `dd-trace-processor`, at the path `$.endpoints`. That is in the answer of the lab's stand-in for Datadog's daemon. So the agent may send no traces in the lab, on either side.

### Kernels

These are the means of three seeders after 60 s, in percent of plain `java`. Of the 55 kernels, the 45 that are not listed run at 97 to 160%.

| Kernel | Speed | Each seeder | Kernel | Speed | Each seeder |
| --- | --- | --- | --- | --- | --- |
| `Buf` | **68** | 63, 65, 74 | `Fields` | 91 | 97, 87, 89 |
| `Builder` | **84** | 74, 95, 84 | `Locals` | 91 | 88, 89, 95 |
| `Jc` | 85 | 84, 87, 85 | `EnumMaps` | 92 | 87, 92, 97 |
| `Switch` | 86 | 86, 83, 87 | `Recursion` | 94 | 95, 95, 93 |
| `Literals` | 90 | 92, 92, 85 | `Streams` | 94 | 93, 94, 96 |

One seeder of `BoxMap` gave 85%. The gate of 85% is missed. This processor has no AVX-512.

### A dead cache

These are the ms by which a first answer comes later than a plain start's, which took 863 ms. They are from one run of 112 rounds on an otherwise idle machine. The script was ended after 120 s, before its last three lines about CPU time.

| Cache | Median delay | Its p99, less plain's p99 | The p99 of the delay within a round |
| --- | --- | --- | --- |
| None: plain `java` again | -1 | -8 | 228 |
| Dead | 27 | 31 | 288 |
| Silent | 5 | 26 | 277 |
| Dies after 100 KB of the pack | 173 | 189 | 410 |
| Dies after 1 MB | 96 | 149 | 421 |

On the small runtime the three are 13 to 16, 18 to 24 and 48 to 56 ms.

### A seeder, and the next release

All of this is payments in the small shape. The first table has three runs of each, with `--seed`. The p99 is that of the first minute at a fifth of full speed.

| | Plain | Seeder | Of plain's |
| --- | --- | --- | --- |
| Peak resident memory, median (MB) | 315 | 390 | 124% |
| p99 (s) | 9.5, 10.1, 10.9 | 9.5, 15.0, 15.0 | 1.4 times, over all requests |
| Lost capacity at full load (s) | 41.5, 43.3, 44.4 | 120.0, 135.5, 137.3 | 313% |

The next table is from `lab releases`, which does use `--auto-seed`. It has three chains of two releases, each with one seeder on one core at full load, and one warm start. Plain `java` left 44 s unserved.

| | First release | Next release |
| --- | --- | --- |
| Nine tenths of the entries saved (s) | 169, 176, 171 | 115, 116, 103 |
| The seeder is done (s) | 221, 239, 221 | 126, 130, 116 |
| Work that the seeder left unserved (s) | 91, 94, 93 | 51, 53, 46 |
| A warm start's speed (%) | 102.5, 100.9, 105.0 | 100.8, 98.3, 96.3 |
| Its lost capacity by its own speed (s) | 4.6, 5.0, 4.7 | 4.0, 3.6, 5.9 |

The next release takes **55%** of the first's time, where the gate is 35%. Its code was slower in each chain, at 98.5% against 102.8% on average.

### Every start

| Row | Each seeding (s) | Starts |
| --- | --- | --- |
| Routes, small, new | 49, 59, 55 | 106/3.1 108/3.9 105/3.8 111/3.1 107/4.2 106/3.0 101/2.9 103/3.2 102/1.8 108/3.4 106/2.1 107/1.9 101/1.7 108/2.2 100/1.8 |
| Routes, small, old | 38 | 98/3.1 95/3.9 99/4.3 100/3.6 89/3.2 |
| Routes, usual, new | 52, 50, 42 | 103/1.2 105/1.4 106/1.1 106/1.1 106/1.8 103/1.3 103/1.1 100/1.0 98/1.5 106/1.4 100/1.2 106/1.6 107/1.0 106/1.6 103/1.3 |
| Routes, usual, old | 38 | 102/1.6 100/1.4 103/1.5 103/1.3 103/1.4 |
| Payments, JDK 21, small | 88, 92, 85 | 98/5.6 100/5.2 98/4.9 101/5.2 99/5.1 99/5.1 100/4.8 99/5.2 99/5.3 |
| Payments, JDK 21, usual | 87, 85, 83 | 97/3.1 99/3.1 99/3.5 99/2.2 99/3.0 99/2.6 98/2.8 99/2.6 99/2.9 |
| Shop, JDK 21, small | 346, 353 | 108/19.4 107/16.7 106/16.8 106/17.6 106/17.4 106/18.1 |
| Shop, JDK 21, usual | 366, 421 | 109/13.7 112/13.3 109/12.9 110/12.6 112/16.5 108/11.8 |
| Routes, JDK 21, small | 43, 48, 49 | 103/3.1 111/2.5 103/3.1 106/2.6 105/1.5 104/1.8 104/2.2 107/1.9 106/1.9 |
| Routes, JDK 21, usual | 47, 51, 48 | 102/1.3 99/1.2 98/1.2 103/1.3 100/1.2 102/1.3 100/1.6 106/1.6 103/1.9 |
| Documents, JDK 21, small | 150, 153, 127 | 94/4.6 102/5.1 97/4.8 109/4.8 97/5.3 102/4.8 96/4.8 96/4.8 96/5.3 |
| Documents, JDK 21, usual | 125, 126, 128 | 99/2.7 98/2.0 99/2.2 103/2.4 105/2.5 98/2.5 100/2.2 97/2.7 101/2.0 |
| Quotes, JDK 21, small | 153, 143, 169 | 110/7.6 107/8.0 107/8.5 110/7.9 112/7.9 113/7.6 106/7.4 108/8.5 108/7.6 |
| Quotes, JDK 21, usual | 194, 163, 161 | 105/5.5 106/5.2 103/4.4 101/5.5 104/5.6 102/5.5 109/5.4 105/4.9 104/5.0 |
| Parcels, JDK 21, small | 78, 89, 85 | 102/4.8 100/5.7 101/6.4 100/5.1 96/5.8 101/6.9 98/8.5 100/7.7 98/5.4 |
| Parcels, JDK 21, usual | 79, 78, 77 | 96/3.4 94/4.5 93/4.1 94/3.9 94/3.8 94/3.0 95/2.8 95/3.4 96/3.1 |
| Quotes, OpenTelemetry | 285, 340 | 107/19.7 106/18.6 106/20.3 110/19.2 103/16.9 101/19.2 104/17.9 106/17.9 |
| Payments, ZGC | 92, 94, 85 | 105/3.4 101/3.2 102/5.0 102/4.1 106/3.7 105/3.9 105/2.9 103/3.6 108/3.4 |
| Routes, ZGC | 47, 47, 38 | 107/2.6 102/2.2 107/2.0 110/2.2 109/1.6 107/2.0 104/2.7 109/2.4 102/2.1 |
| Payments, default pages | 90, 91, 86 | 110/4.1 125/4.7 107/4.5 113/4.4 110/5.0 108/4.8 114/4.8 111/5.1 113/5.1 |
| Routes, default pages | 34, 37, 40 | 112/2.4 112/3.6 107/2.1 108/2.6 111/2.7 108/2.6 110/2.5 112/2.9 112/3.1 |

Beside OpenTelemetry's agent, 6.1% of the installs were lost again, which misses the gate of 5%. In the other rows of this sitting it was 1.2 to 2.7%.

## The third sitting: the two rows that could not be seeded

This one is at **71aa9418**, which has the fix e73d7a96. The first command ran beside the other two, of which the former only trains the AOT cache. The cores waited 10 s for the host.

```sh
compare() { taskset -c 0-4,$1 fleetwarm lab compare --work work --cores $1 --keep $2 --pair-seconds 8 "${@:3}"; }
compare 23-31 datadog --datadog --services quotes --variant new --time-plain &
compare 5-22 aot --services shop --variant 'aot aot' --cores-per-seeder 8 --skip ' seed| start'
compare 5-22 aot --services shop --variant 'aot aot' --variant new --starts 4 --twins 5 --skip 'new [23]'
wait
```

All seven seeders finished. No answer was wrong, every start was warm, and none settled below 90%. All rows are in the small shape.

| Service | Setting | Starts | Speed | Each seeder | Lost (s) | First answer (s) | Memory | Pack (MB) | Each seeding (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shop | With an AOT cache | 12 | 114.0 (111 to 117) | 114, 115, 113 | 9.81 (9.5 to 11.4) | 7.3 | 102 | 29.8 | 334, 337, 346 |
| Shop | Without one | 4 | 110.5 (108 to 112) | 110 | 13.23 (12.7 to 17.0) | 11.0 | 97 | 27.0 | 261 |
| Quotes | Datadog | 9 | 106.3 (102 to 109) | 105, 107, 106 | 17.39 (16.3 to 19.9) | 14.4 | 105 | 21.8 | 266, 271, 271 |
| Quotes | Datadog, plain `java` | 3 | 100 | | 122.9 (109.8 to 125.1) | 21.4 | 100 | | |

| Row | Starts |
| --- | --- |
| Shop, with an AOT cache | 111/10.6 114/9.9 114/10.6 117/10.4 115/10.4 112/10.1 115/9.4 114/9.8 115/10.8 114/10.7 112/11.4 114/10.9 |
| Shop, without one | 110/13.5 112/12.7 112/12.8 108/17.0 |
| Quotes, Datadog | 106/16.3 103/16.3 106/16.3 108/17.6 106/18.1 102/18.2 108/17.0 108/19.9 109/17.9 |

With the AOT cache and its extracted jar, shop loses 74% of what it loses without them. The old version did not run here. By the first sitting's 83%, that would be about **62%** of the old version's loss without one, where the gate is 45%.

- The cache was trained on eight cores, and the first sitting's on two. We did not check that such a cache shows the bug before the fix.
- The bug hit one of two seeders beside Datadog's agent, so three good ones are weak evidence there.
- The lab shows a JVM's messages only if it fails. So we do not know whether Datadog's thread threw its exception in these runs, or whether traces were sent.

## Not timed

- `--auto-seed`, except in the table of releases, and any seeder's memory or p99 but that of payments.
- Documents at cd585b2e, and cd585b2e on JDK 21.
- The usual shape beside the agents, with default pages, or for shop with an AOT cache. ZGC and default pages for any service but payments and routes.
- Floors, the latencies of warm starts, services from outside, and kernels with AVX-512.
