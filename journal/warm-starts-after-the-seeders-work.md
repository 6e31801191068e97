# Warm starts at 83947388

**Question.** Did the changes after 196bc641 cost steady speed, capacity in a start, seeding time or memory?

## The command

The commits were 196bc641c300304b6e725bef4b09d422053b1806 and 83947388c7ee0dd3b6e6778ebf3353c274f9418a. They took turns for three rounds, the older one first, with no warm-up. The virtual machine ran nothing else, and had 32 AMD EPYC cores (family 25, model 1) and Temurin 25.0.3. Each checkout was built once, and ran its own lab.

```sh
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
mvn -q -B -T8 -Dquick -DskipTests -Psamples package

W=$PWD/../work-${PWD##*/}; mkdir -p $W; cp -n ../work-*/core-speed-* $W/
./fleetwarm lab compare --work $W --cores 5-31 --services payments,routes --shapes small --variant warm \
  --seeders 3 --starts 3 --twins 3 --pair-seconds 8 --within 360
```

The copy makes the gauge correct both commits by one `core-speed-*` file. There is no `--keep`, so each run had three new seeders for each service. Every JVM had transparent huge pages.

## Every round

Each row has nine starts, on one core with the serial collector. Speeds are means, and the rest are medians. Speed and memory are in percent of plain `java`'s. The last column says how long all cores together waited for the host in that run, which took 174 to 203 s.

| Service | Commit | Round | Speed | Each seeder | Pairs | Lost (s) | By its own speed | First answer (s) | Memory | Each seeding (s) | Waited (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | 196bc641 | 1 | 104.8 | 105, 105, 105 | 102 to 110 | 4.11 | 4.28 (3.9 to 5.0) | 3.21 | 96 | 98, 98, 100 | 81 |
| Payments | 196bc641 | 2 | 103.8 | 103, 103, 105 | 102 to 107 | 4.15 | 4.22 (3.8 to 4.8) | 3.09 | 95 | 94, 94, 95 | 8 |
| Payments | 196bc641 | 3 | 102.6 | 103, 101, 103 | 100 to 106 | 3.89 | 3.99 (3.2 to 4.7) | 2.90 | 97 | 105, 109, 109 | 60 |
| Payments | 83947388 | 1 | 102.9 | 103, 103, 103 | 99 to 106 | 3.93 | 4.01 (3.7 to 4.7) | 3.38 | 95 | 85, 87, 88 | 10 |
| Payments | 83947388 | 2 | 101.9 | 103, 102, 101 | 99 to 106 | 3.47 | 3.51 (3.1 to 3.7) | 2.75 | 95 | 95, 96, 98 | 84 |
| Payments | 83947388 | 3 | 101.9 | 101, 104, 101 | 98 to 105 | 3.63 | 3.66 (3.0 to 4.0) | 2.77 | 95 | 97, 99, 99 | 46 |
| Routes | 196bc641 | 1 | 107.8 | 107, 107, 110 | 105 to 112 | 3.12 | 3.34 (2.8 to 3.9) | 2.13 | 98 | 45, 46, 49 | 81 |
| Routes | 196bc641 | 2 | 105.0 | 104, 105, 106 | 101 to 107 | 2.32 | 2.49 (2.2 to 2.8) | 1.67 | 99 | 41, 42, 43 | 8 |
| Routes | 196bc641 | 3 | 107.2 | 107, 108, 107 | 103 to 114 | 1.87 | 2.06 (1.8 to 2.6) | 1.40 | 97 | 47, 47, 52 | 60 |
| Routes | 83947388 | 1 | 104.4 | 105, 101, 106 | 101 to 108 | 1.63 | 1.71 (1.5 to 2.4) | 1.49 | 98 | 40, 40, 43 | 10 |
| Routes | 83947388 | 2 | 109.4 | 109, 111, 109 | 106 to 112 | 1.69 | 1.81 (1.4 to 2.2) | 1.55 | 95 | 51, 51, 52 | 84 |
| Routes | 83947388 | 3 | 106.1 | 106, 106, 107 | 99 to 110 | 1.95 | 2.15 (2.0 to 2.5) | 1.44 | 98 | 50, 50, 50 | 46 |

No answer was wrong, every run ended in time, and all 108 timed starts reported `warm` 1.

## What it shows

- Payments settled lower in each round, by 1.5 points on average. The newer commit's median of 101.9 is below the older one's range of 102.6 to 104.8, though their seeders and pairs overlap. We did not look for the cause.
- Payments lost less in each round, with medians of 3.63 s against 4.11. The gain is larger than the older commit's range of 0.26 s, but the two ranges just overlap.
- The steady speed of routes is within the older range. It lost 1.69 s against 2.32, but the older commit's rounds differ by 1.25 s, so that shows no gain.
- Routes took 50 s to seed against 46, which is above the older rounds' 42 to 47 s. Payments took 96 s against 98. Each commit seeded fastest in the run that waited least for the host.
- Memory is about the same.

The host was busy in four of the six runs, so small differences are uncertain. Shop was left out, because its seeding alone takes about six minutes. Not timed either: other services, G1, ZGC, JDK 21, latencies and any later commit.

## Which commits cost payments 1.5 points?

We could not pin the fall on any, and it did not show at a8f6a767, which is 15 commits after 83947388. Five versions ran side by side against the same twins, for three rounds, on 32 AMD EPYC cores with nothing else running. Each was built in a folder `v-COMMIT`, and all ran under the lab and samples of a8f6a767. Their order turned by two places in each round.

```sh
./fleetwarm lab compare --work $W --cores 3-31 --services payments --shapes small \
  --variant '196bc641 ../v-196bc641' --variant 'cf06ef06 ../v-cf06ef06' --variant 'c7e9143e ../v-c7e9143e' \
  --variant 'cf89322a ../v-cf89322a' --variant 'a8f6a767 ../v-a8f6a767' \
  --seeders 4 --starts 3 --twins 6 --pair-seconds 8 --within 290
```

A round's cell has the mean speed, each seeder's mean in brackets, and the median lost capacity. "Speed" is the mean of all pairs, and "Lost" is the mean of the three medians.

| Commit | Round 1 | Round 2 | Round 3 | Pairs | Speed | Lost (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 196bc641 | 102.1 (102, 102), 4.62 s | 102.4 (102, 103, 102), 3.93 s | 104.0 (103, 107, 102), 4.27 s | 24 | 102.9 | 4.27 |
| cf06ef06 | 100.9 (99, 103), 4.61 s | 101.9 (102, 103, 102), 4.63 s | 102.1 (101, 104, 102), 4.29 s | 24 | 101.8 | 4.51 |
| c7e9143e | 102.4 (105, 100), 3.85 s | 100.8 (102, 102, 99, 101), 4.85 s | 103.6 (104, 104, 103), 4.68 s | 27 | 102.1 | 4.46 |
| cf89322a | 102.8 (103, 103), 5.11 s | 103.0 (104, 104, 102, 102), 4.04 s | 104.2 (104, 103, 105), 3.92 s | 24 | 103.4 | 4.36 |
| a8f6a767 | 104.7 (105), 4.01 s | 101.2 (101, 102, 101), 4.39 s | 103.6 (102, 107, 102), 4.45 s | 21 | 102.7 | 4.28 |

No row was voided, so no answer in these starts was wrong. We asked for too much: every round reached `--within` and exited with 1, and 120 of 180 pairs were measured. Each round also reported instances that ended with status 137. The lab's stop at the deadline is the likely cause, since an earlier failure would have voided a row. The host was busy in round 1, when the cores waited 66 s for it.

- The main suspect, c7e9143e, is 0.4 points above cf06ef06, so nothing points to it.
- cf06ef06 is below 196bc641 in each round, by 1.2 points overall. One pair of 196bc641 read 114, and without it the gap is 0.7. cf89322a has the same changes, and is above 196bc641 in each round.
- a8f6a767 is 0.2 points below 196bc641. Pairs scatter by about 2.5 points, so a difference between two versions is uncertain by roughly 1.5. A small real loss is not ruled out.
- Lost capacity does not tell the versions apart, so the earlier gain of 0.5 s did not show either. The machine was fuller than before.

83947388 itself was not timed again, nor was any other service or shape.
