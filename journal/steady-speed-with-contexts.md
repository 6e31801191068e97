# Steady speed with receivers by context

**Question.** Shared code of cd585b2e settled a little below plain `java`. [Receivers by calling context](receivers-by-context.md) were expected to gain 2 to 4 points, but single rows could not show that. So e3506a62 was timed against cd585b2e, with other seeders from round to round.

## The commands

The two commits took turns for three rounds, with no warm-up, on an otherwise idle virtual machine of 32 AMD EPYC cores, with Temurin 25. Each ran its own lab, and the gauge corrected both by one `core-speed-*` file.
Both labs start, warm up and pair a twin alike, and give every JVM transparent huge pages. They differ in when they cut a seeder's load: the newer one does so after 40 s of the sweep at the latest.

Documents, shop and quotes take too long to seed in a round. Both commits seeded them beforehand, at the same time, on 16 cores each. The older one had 480 s for it.

```sh
taskset -c 16-31 fleetwarm lab compare --work ../work --keep seeded --cores 18-31 --variant warm --seeders 3 --within 440 \
  --services documents,shop,quotes,payments,parcels,routes --skip ' start|payments|parcels|routes|quotes .* 3'
```

Round `r` took the code of seeder `r`, and for quotes that of seeder `q`, which was 1, 2 and 1. Payments, routes and parcels got two new seeders in each round, and payments under G1 got one.

```sh
rm -rf a b; cp -a seeded a; cp -a seeded b
compare() {
  taskset -c 0-4,$2 fleetwarm lab compare --work ../work --keep $1 --cores $2 --variant warm \
    --seeders 3 --starts 3 --pair-seconds 8 --within 290 "${@:3}"
}
compare a 5-11 --services shop --twins 3 --most-seconds 240 --skip " seed|warm [^$r] " &
compare b 12-31 --services documents,quotes,payments,routes,parcels --shapes small,usual --twins 2 --skip \
  "^(?!payments).* usual|(documents|quotes) .* seed|documents .* [^$r] start|quotes .* [^$q] start|(payments|routes) .* 3|(parcels small|usual) warm 2"
wait
```

## Every round

Speeds are means, in percent of plain `java`'s, and the rest are medians. All 75 starts that the lab logged for cd585b2e, and all 84 for e3506a62, reported `warm` 1. The table has 83 of the latter. No row failed the lab's check of its answers, and no twin was cut short while it still compiled.

| Service | Commit | Round | Speed | Each seeder | Pairs | Their range | Lost (s) | By its own speed | First answer (s) | Memory (%) | Pack (MB) | Seeding (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | cd585b2e | 1 | 97.5 | 97 | 3 | 97 to 98 | 5.90 | 5.75 (4.7 to 6.4) | 4.58 | 92 | 10.0 | 77, 253 |
| Payments | cd585b2e | 2 | 98.6 | 99, 98 | 6 | 95 to 102 | 4.33 | 4.31 (3.9 to 5.8) | 3.53 | 92 | 10.0 | 80, 80 |
| Payments | cd585b2e | 3 | 96.8 | 96, 97 | 6 | 95 to 98 | 4.94 | 4.63 (4.3 to 4.9) | 3.34 | 96 | 10.1 | 75, 80 |
| Payments | e3506a62 | 1 | 101.5 | 103, 100 | 6 | 99 to 104 | 4.63 | 4.74 (3.6 to 5.6) | 3.84 | 95 | 10.6 | 102, 103 |
| Payments | e3506a62 | 2 | 103.0 | 104, 102 | 6 | 99 to 106 | 4.03 | 4.12 (3.8 to 4.3) | 3.12 | 95 | 10.5 | 101, 105 |
| Payments | e3506a62 | 3 | 101.1 | 102, 100 | 6 | 99 to 105 | 3.88 | 3.88 (2.8 to 4.3) | 2.97 | 95 | 10.6 | 107, 114 |
| Shop | cd585b2e | 1 | 100.5 | 101 | 3 | 99 to 102 | 14.46 | 14.47 (13.0 to 16.7) | 12.15 | 97 | 25.8 | 333 to 366 |
| Shop | cd585b2e | 2 | 100.7 | 101 | 3 | 99 to 102 | 13.24 | 13.26 (13.2 to 13.7) | 11.09 | 95 | 25.8 | 333 to 366 |
| Shop | cd585b2e | 3 | 100.8 | 101 | 3 | 101 to 101 | 14.94 | 14.97 (14.7 to 15.1) | 12.21 | 97 | 25.7 | 333 to 366 |
| Shop | e3506a62 | 1 | 111.6 | 112 | 3 | 110 to 113 | 13.21 | 13.49 (11.9 to 13.7) | 10.92 | 99 | 26.6 | 344 to 360 |
| Shop | e3506a62 | 2 | 111.7 | 112 | 3 | 111 to 113 | 12.47 | 12.64 (12.1 to 13.8) | 10.67 | 100 | 26.6 | 344 to 360 |
| Shop | e3506a62 | 3 | 110.8 | 111 | 3 | 109 to 112 | 11.81 | 12.00 (10.3 to 14.2) | 10.11 | 97 | 26.5 | 344 to 360 |
| Routes | cd585b2e | 1 | 109.8 | 111, 109 | 6 | 109 to 112 | 2.17 | 2.57 (2.2 to 2.6) | 1.82 | 95 | 3.7 | 30, 30 |
| Routes | cd585b2e | 2 | 103.9 | 98, 110 | 6 | 98 to 111 | 2.19 | 2.32 (2.1 to 2.5) | 1.69 | 97 | 3.7 | 29, 32 |
| Routes | cd585b2e | 3 | 96.2 | 97, 95 | 6 | 92 to 99 | 2.93 | 2.68 (2.4 to 3.0) | 1.89 | 99 | 3.7 | 27, 27 |
| Routes | e3506a62 | 1 | 105.0 | 105, 105 | 6 | 104 to 106 | 1.81 | 1.93 (1.5 to 2.2) | 1.45 | 97 | 3.9 | 45, 47 |
| Routes | e3506a62 | 2 | 106.1 | 104, 108 | 6 | 101 to 112 | 2.23 | 2.42 (2.1 to 2.7) | 1.65 | 99 | 3.9 | 41, 44 |
| Routes | e3506a62 | 3 | 107.0 | 107, 107 | 6 | 104 to 109 | 2.00 | 2.12 (1.3 to 2.7) | 1.60 | 97 | 4.0 | 44, 44 |
| Documents | e3506a62 | 1 | 103.1 | 103 | 3 | 103 to 103 | 4.76 | 4.89 (4.8 to 5.1) | 2.10 | 90 | 16.4 | 161 to 166 |
| Documents | e3506a62 | 2 | 105.3 | 105 | 3 | 102 to 109 | 3.68 | 3.79 (3.6 to 4.3) | 2.02 | 92 | 16.1 | 161 to 166 |
| Documents | e3506a62 | 3 | 104.1 | 104 | 3 | 104 to 105 | 3.56 | 3.70 (3.4 to 3.7) | 1.68 | 91 | 15.9 | 161 to 166 |
| Quotes | cd585b2e | 1 | 100.0 | 100 | 3 | 100 to 100 | 7.38 | 7.38 (7.2 to 8.1) | 6.32 | 102 | 14.9 | 147 to 170 |
| Quotes | cd585b2e | 2 | 99.1 | 99 | 3 | 96 to 103 | 7.02 | 7.00 (5.9 to 7.0) | 5.87 | 103 | 14.8 | 147 to 170 |
| Quotes | cd585b2e | 3 | 95.5 | 96 | 3 | 95 to 96 | 7.89 | 7.43 (7.2 to 7.9) | 5.98 | 104 | 14.9 | 147 to 170 |
| Quotes | e3506a62 | 1 | 108.8 | 109 | 3 | 107 to 111 | 6.10 | 6.23 (5.3 to 7.7) | 5.22 | 105 | 15.7 | 177 to 200 |
| Quotes | e3506a62 | 2 | 109.2 | 109 | 3 | 107 to 112 | 6.49 | 6.79 (6.7 to 7.7) | 5.45 | 106 | 15.6 | 177 to 200 |
| Quotes | e3506a62 | 3 | 112.2 | 112 | 3 | 107 to 119 | 5.91 | 6.08 (5.9 to 6.6) | 5.08 | 105 | 15.7 | 177 to 200 |
| Parcels | cd585b2e | 1 | 96.8 | 97, 97 | 6 | 96 to 98 | 4.83 | 4.69 (4.1 to 4.8) | 3.92 | 100 | 7.4 | 48, 48 |
| Parcels | cd585b2e | 2 | 95.6 | 96, 96 | 6 | 93 to 98 | 5.17 | 4.87 (4.3 to 5.3) | 4.10 | 100 | 7.6 | 47, 51 |
| Parcels | cd585b2e | 3 | 95.1 | 95, 95 | 6 | 92 to 96 | 5.39 | 4.93 (4.1 to 5.7) | 3.94 | 99 | 7.6 | 48, 48 |
| Parcels | e3506a62 | 1 | 98.7 | 99, 99 | 4 | 97 to 100 | 5.21 | 5.01 (4.7 to 5.1) | 4.01 | 101 | 8.1 | 84, 87 |
| Parcels | e3506a62 | 2 | 99.5 | 99, 101 | 5 | 96 to 102 | 4.51 | 4.47 (4.4 to 5.0) | 3.77 | 101 | 8.3 | 76, 79 |
| Parcels | e3506a62 | 3 | 99.8 | 100 | 2 | 99 to 100 | 6.44 | 6.42 (4.4 to 6.4) | 3.71 | 104 | 8.0 | 80, 82 |
| Payments, G1 | cd585b2e | 1 | 98.0 | 98 | 3 | 97 to 99 | 2.49 | 2.47 (2.4 to 2.6) | 2.10 | 98 | 10.5 | 67 |
| Payments, G1 | cd585b2e | 2 | 99.4 | 99 | 3 | 99 to 100 | 2.48 | 2.40 (2.3 to 2.7) | 2.07 | 96 | 10.5 | 74 |
| Payments, G1 | e3506a62 | 1 | 104.8 | 105 | 3 | 102 to 107 | 2.39 | 2.56 (2.4 to 2.7) | 2.04 | 96 | 11.1 | 96 |
| Payments, G1 | e3506a62 | 2 | 106.5 | 106 | 3 | 106 to 108 | 2.33 | 2.84 (2.5 to 3.0) | 1.91 | 95 | 11.0 | 94 |
| Payments, G1 | e3506a62 | 3 | 103.1 | 103 | 3 | 102 to 104 | 2.37 | 2.43 (2.4 to 2.7) | 2.05 | 97 | 11.1 | 95 |

Payments under G1 had two cores. All other rows had one core and the serial collector.

## What is missing from the table

- No seeder of documents at cd585b2e had finished after 480 s, when the lab ended them. At bd6ffca1, documents ran at [96 to 99%](cost-of-the-fixes.md#all-six-samples-at-bd6ffca1).
- The time ran out in five of the six runs. At cd585b2e, one seeder of payments took 253 s, and the third round's seeder for G1 did not finish. At e3506a62, parcels got 11 of its 18 pairs into the table.
- In the third round of e3506a62, the lab logged a missing scratch file for parcels. It did not mark the row as failed, so we take that for its own cleaning up when the time was over. In that round the cores waited 28 s in all for the host, against 2 to 8 s in the others.

## The goals

| Goal | Measured | Verdict |
| --- | --- | --- |
| The samples' mean speed is 102%, and the slowest's 98% | 105.5 and 99.3 on one core | Met on one core. Under G1 only payments was timed, at 104.8. |
| The further aim of 110% and 103% | The same | Missed |
| A start loses 70% of what cd585b2e's did | Shop 88% (12.5 s against 14.2), payments 83% (4.2 s against 5.1), and 95% under G1 | **Missed** |
| Resident memory is at most 110% | 90 to 106 | Met |

The goal for speed asks for three seeders with five pairs each, chosen by `--auto-seed`. Here a seeder had `--seed` and at most three pairs, and quotes had two seeders.

## What it shows

Payments, shop, quotes and parcels were faster in every round than in any round of cd585b2e, by 4, 11, 12 and 3.5 points on average. The rounds of routes overlap. Our guess of 2 to 4 points was too low for shop and quotes.
But the two commits differ in much more than contexts. No change was timed by itself, so this does not say how much of the gain is theirs.

Seeding got slower for the small services: payments takes 101 to 114 s where it mostly took 75 to 80, parcels 76 to 87 s against 47 to 51, and routes 41 to 47 s against 27 to 32. The labs' rules differ, as said above, and we did not look for the cause. Packs are 3 to 9% larger. Parcels loses no less in a start than before, and its worst round is the newer commit's.

Not timed: G1 for any service but payments, ZGC, JDK 21, AOT caches, tracing agents, default pages, kernels, outside services, latencies, rollouts and the nodes. Nor was any commit after e3506a62.
