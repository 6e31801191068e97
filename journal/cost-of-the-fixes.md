# What the fixes after 5a990681 cost

The two commits ran `fleetwarm lab bench java --quick --cores 3-7 --at-once 5` in turns, three times each, on an idle AMD EPYC. Each had one seeder of payments, and every answer was checked.

| | 5a990681 | 748aea34 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 4.18, 2.82, 2.56 | 3.42, 3.33, 3.15 |
| The worst start (s) | 4.66, 3.16, 3.95 | 4.66, 3.43, 3.44 |
| Steady speed (% of plain `java`) | 100.6, 104.3, 110.3 | 100.9, 100.2, 101.3 |

The newer one is worse in two rounds of three. Only the first round's speed was paired with a twin. No single fix was timed, and nothing on the nodes, under G1 or with `-Xmx2g`.

## The checks for NaNs, and the fixes beside them

The same command with `--service routes`, which computes with floating-point numbers:

| | 748aea34 | 15829c89 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 3.01, 1.76, 1.52 | 1.87, 1.42, 1.66 |
| The worst start (s) | 3.42, 2.28, 2.21 | 3.02, 2.07, 1.92 |
| Steady speed (% of plain `java`) | 113.2, 119.5, 110.5 | 105.9, 104.8, 98.6 |

Steady speed fell in every round, by 7 to 15 points. The checks for NaNs are the likely cause, but were not timed alone. Parity on the nodes, the sums of classes in a JVM that may seed, and starts with a module path were not timed.

## Mapped files, failed allocations and the agent's hiding

The same command on payments:

| | 5f382f87 | 5f2d4fa3 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 4.50, 3.03, 3.21 | 3.56, 2.95, 2.92 |
| The worst start (s) | 4.81, 3.23, 3.39 | 3.72, 3.58, 3.20 |
| Steady speed (% of plain `java`) | 98.5, 104.9, 101.0 | 98.2, 102.4, 103.8 |
| Entries installed | 6,411, 6,418, 6,422 | 6,388, 6,373, 6,384 |

No cost shows beyond the noise. A service that maps a file was not timed here.

## An AOT cache on the JDK's archive

The same command with `--starts WARM_AOT`:

| | 5f382f87 | e57f1a70 |
| --- | --- | --- |
| Lost capacity, median of five starts (s) | 4.45, 3.12, 2.87 | 4.49, 3.36, 3.85 |
| The worst start (s) | 4.58, 3.46, 2.88 | 5.03, 3.91, 3.89 |
| Steady speed (% of plain `java`) | 95.6, 100.6, 101.1 | 94.8, 102.5, 105.5 |

The newer one lost more in every round. Plain `java` lost 30 s beside the older and 37 s beside the newer, so the machine varied too.

## All six samples at bd6ffca1

On one core, the six samples settle at 99.2% of plain `java`'s speed at bd6ffca1, against 101.1% at 5a990681. Every timed start was warm, and gave plain `java`'s answers.

```sh
fleetwarm lab compare --cores 5-31 --services shop,documents,quotes,payments,parcels,routes --shapes small,usual \
  --variant warm --skip '^(?!payments).* usual' \
  --seeders 1 --starts 3 --twins 3 --pair-seconds 8 --within 385
```

The two commits ran this in turns, for three rounds, on another virtual machine of 32 AMD EPYC cores. Shop, documents and quotes kept one seeder's code for all rounds, and the others were seeded anew. Quotes ran without OpenTelemetry's agent.
Each round gives the mean speed of three starts, each paired with a twin, and the median start's lost capacity by plain `java`'s speed. The worst start goes by its own speed. A dash is a round whose time ran out.

| Service | Speed (%), 5a990681 | Speed (%), bd6ffca1 | Lost (s), 5a990681 | Lost (s), bd6ffca1 | Worst start (s): before; after |
| --- | --- | --- | --- | --- | --- |
| Payments | -, 101.4, 96.8 | 98.0, 98.9, 96.6 | -, 4.49, 4.73 | 4.78, 5.18, 3.86 | 5.0; 5.9 |
| Shop | 101.5, 100.7, 100.9 | 100.4, 98.8, 99.1 | 14.35, 16.13, 15.38 | 15.70, 15.83, 15.30 | 16.8; 17.1 |
| Routes | 110.4, 108.1, 106.8 | 106.3, 100.1, 108.0 | 3.17, 2.46, 2.34 | 2.45, 3.06, 2.43 | 4.2; 3.3 |
| Documents | 102.3, 102.5, 101.0 | 98.8, 96.4, 99.4 | 4.28, 5.21, 4.82 | 5.06, 4.78, 7.43 | 5.7; 8.9 |
| Quotes | 100.0, 99.1, 100.6 | 98.9, 100.4, 98.2 | 7.90, 8.28, 7.17 | 6.99, 8.38, 8.00 | 8.7; 9.2 |
| Parcels | 96.4, 96.5, 96.0 | 96.4, 95.4, 96.0 | 4.81, 4.88, 5.16 | 5.60, 5.29, 5.57 | 5.2; 6.0 |
| Payments, two cores and G1 | -, 103.0, - | 102.5, 101.3, 99.9 | -, 2.46, - | 2.48, 2.70, 2.17 | 2.7; 3.2 |

In these cases every round of bd6ffca1 was worse than every round of 5a990681. The differences are those of the means.

- Documents is 3.7 points slower, and shop 1.6.
- Parcels loses 0.5 s more.

In the others the rounds overlap, or are too few. But routes is 3.6 points slower on average.

The command is `lab compare`, because `--quick` pairs only its first round with a twin, and the speeds above differ by up to ten points between rounds. Its variant `prepared-aot` is the start that `--starts WARM_AOT` makes. It kept up to 27 cores busy, so its seconds cannot be held against those above.

Each commit ran its own lab with its own `--work`, and both had the same `core-speed-*` file, so that the gauge corrected them alike. Shop, documents and quotes were seeded once for each commit and variant, with `--keep` and a `--skip` that left out the starts. Each round began with a copy of that folder.

Speeds are means of three starts and times are medians, with the range of the starts. All 78 starts of 5a990681 and all 87 of bd6ffca1 reported `warm` 1, and no answer was wrong.

| Service | Commit | Round | Speed (%) | Lost (s) | By its own speed | First answer (s) | Memory (%) | More heap (MB) | Entries installed | Seeding (s) | Answers checked (thousands) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Payments | 5a990681 | 2 | 101.4 (99 to 103) | 4.49 | 4.54 (4.5 to 4.6) | 3.32 | 93 | 1.2 | 6,443 to 6,475 | 77 | 785 |
| Payments | 5a990681 | 3 | 96.8 (96 to 98) | 4.73 | 4.59 (3.5 to 5.0) | 3.36 | 94 | 1.2 | 6,438 to 6,447 | 72 | 670 |
| Payments | bd6ffca1 | 1 | 98.0 (97 to 99) | 4.78 | 4.71 (4.6 to 4.8) | 3.69 | 94 | 1.3 | 6,400 to 6,430 | 71 | 722 |
| Payments | bd6ffca1 | 2 | 98.9 (98 to 101) | 5.18 | 5.15 (5.1 to 5.9) | 3.78 | 94 | - | 6,423 to 6,445 | 79 | 742 |
| Payments | bd6ffca1 | 3 | 96.6 (94 to 99) | 3.86 | 3.69 (3.6 to 3.8) | 2.74 | 93 | 1.4 | 6,351 to 6,370 | 93 | 658 |
| Shop | 5a990681 | 1 | 101.5 (100 to 102) | 14.35 | 14.39 (14.3 to 14.9) | 12.17 | 96 | 1.7 | 14,974 to 15,006 | 300 | 146 |
| Shop | 5a990681 | 2 | 100.7 (100 to 102) | 16.13 | 16.15 (15.1 to 16.8) | 12.85 | 98 | 1.7 | 14,971 to 14,998 | 300 | 132 |
| Shop | 5a990681 | 3 | 100.9 (101 to 101) | 15.38 | 15.39 (15.0 to 16.0) | 12.77 | 97 | 1.7 | 14,968 to 15,026 | 300 | 143 |
| Shop | bd6ffca1 | 1 | 100.4 (100 to 101) | 15.70 | 15.71 (15.6 to 16.2) | 13.02 | 95 | 1.7 | 14,896 to 14,937 | 305 | 137 |
| Shop | bd6ffca1 | 2 | 98.8 (98 to 100) | 15.83 | 15.80 (15.4 to 17.1) | 12.98 | 97 | 2.0 | 14,933 to 14,941 | 305 | 140 |
| Shop | bd6ffca1 | 3 | 99.1 (98 to 100) | 15.30 | 15.28 (15.1 to 15.5) | 12.56 | 95 | 2.2 | 14,909 to 14,936 | 305 | 137 |
| Routes | 5a990681 | 1 | 110.4 (104 to 118) | 3.17 | 3.58 (3.4 to 4.2) | 2.23 | 95 | 1.0 | 2,807 to 2,819 | 31 | 811 |
| Routes | 5a990681 | 2 | 108.1 (107 to 109) | 2.46 | 2.60 (2.6 to 2.6) | 1.85 | 95 | 1.0 | 2,801 to 2,819 | 25 | 979 |
| Routes | 5a990681 | 3 | 106.8 (106 to 107) | 2.34 | 2.53 (2.2 to 2.5) | 1.86 | 93 | 0.9 | 2,818 to 2,845 | 30 | 976 |
| Routes | bd6ffca1 | 1 | 106.3 (105 to 109) | 2.45 | 2.58 (2.0 to 3.0) | 1.99 | 99 | 1.0 | 2,782 to 2,799 | 28 | 960 |
| Routes | bd6ffca1 | 2 | 100.1 (97 to 102) | 3.06 | 3.07 (2.9 to 3.3) | 1.99 | 100 | 1.1 | 2,780 to 2,816 | 31 | 930 |
| Routes | bd6ffca1 | 3 | 108.0 (106 to 110) | 2.43 | 2.60 (2.5 to 3.1) | 1.89 | 94 | 1.1 | 2,810 to 2,820 | 36 | 913 |
| Documents | 5a990681 | 1 | 102.3 (101 to 104) | 4.28 | 4.37 (4.0 to 5.2) | 2.49 | 91 | 1.4 | 8,872 to 8,912 | 398 | 379 |
| Documents | 5a990681 | 2 | 102.5 (100 to 104) | 5.21 | 5.35 (4.7 to 5.4) | 2.53 | 91 | 1.0 | 8,917 to 8,934 | 398 | 444 |
| Documents | 5a990681 | 3 | 101.0 (98 to 105) | 4.82 | 4.86 (4.6 to 5.7) | 2.33 | 89 | 1.3 | 8,894 to 8,930 | 398 | 428 |
| Documents | bd6ffca1 | 1 | 98.8 (97 to 100) | 5.06 | 5.01 (4.7 to 5.3) | 2.22 | 93 | 1.9 | 8,828 to 8,866 | 400 | 420 |
| Documents | bd6ffca1 | 2 | 96.4 (95 to 98) | 4.78 | 4.68 (4.4 to 5.8) | 2.27 | 93 | 2.3 | 8,845 to 8,875 | 400 | 447 |
| Documents | bd6ffca1 | 3 | 99.4 (98 to 102) | 7.43 | 7.38 (2.9 to 8.9) | 2.43 | 93 | 2.0 | 8,835 to 8,853 | 400 | 380 |
| Quotes | 5a990681 | 1 | 100.0 (97 to 103) | 7.90 | 7.90 (7.3 to 8.1) | 6.84 | 102 | 1.4 | 9,353 to 9,410 | 166 | 263 |
| Quotes | 5a990681 | 2 | 99.1 (98 to 100) | 8.28 | 8.28 (7.7 to 8.7) | 6.64 | 103 | 1.5 | 9,442 to 9,444 | 166 | 335 |
| Quotes | 5a990681 | 3 | 100.6 (99 to 102) | 7.17 | 7.18 (7.0 to 7.6) | 6.41 | 104 | 1.5 | 9,389 to 9,461 | 166 | 303 |
| Quotes | bd6ffca1 | 1 | 98.9 (98 to 99) | 6.99 | 6.97 (7.0 to 7.9) | 5.80 | 103 | 1.7 | 9,501 to 9,540 | 174 | 299 |
| Quotes | bd6ffca1 | 2 | 100.4 (99 to 103) | 8.38 | 8.41 (8.3 to 9.2) | 6.96 | 103 | 1.7 | 9,524 to 9,545 | 174 | 296 |
| Quotes | bd6ffca1 | 3 | 98.2 (96 to 99) | 8.00 | 7.97 (6.8 to 8.7) | 6.78 | 102 | 1.7 | 9,502 to 9,571 | 174 | 276 |
| Parcels | 5a990681 | 1 | 96.4 (95 to 98) | 4.81 | 4.74 (4.6 to 4.8) | 4.05 | 101 | 1.5 | 5,501 to 5,529 | 66 | 766 |
| Parcels | 5a990681 | 2 | 96.5 (95 to 98) | 4.88 | 4.86 (4.3 to 5.2) | 4.18 | 101 | 1.4 | 5,473 to 5,496 | 47 | 914 |
| Parcels | 5a990681 | 3 | 96.0 (95 to 98) | 5.16 | 5.00 (4.8 to 5.1) | 4.06 | 99 | 1.5 | 5,478 to 5,500 | 50 | 891 |
| Parcels | bd6ffca1 | 1 | 96.4 (96 to 97) | 5.60 | 5.08 (4.9 to 5.5) | 4.10 | 99 | 1.5 | 5,449 to 5,484 | 58 | 890 |
| Parcels | bd6ffca1 | 2 | 95.4 (95 to 95) | 5.29 | 5.22 (5.1 to 5.2) | 4.26 | 102 | 1.6 | 5,439 to 5,476 | 49 | 838 |
| Parcels | bd6ffca1 | 3 | 96.0 (95 to 97) | 5.57 | 5.37 (4.4 to 6.0) | 4.13 | 102 | 1.5 | 5,438 to 5,457 | 60 | 803 |
| Payments, two cores and G1 | 5a990681 | 2 | 103.0 (102 to 104) | 2.46 | 2.59 (2.3 to 2.7) | 2.13 | 97 | 1.2 | 6,425 to 6,445 | 71 | 757 |
| Payments, two cores and G1 | bd6ffca1 | 1 | 102.5 (101 to 104) | 2.48 | 2.70 (2.4 to 2.8) | 2.16 | 98 | 1.1 | 6,367 to 6,405 | 85 | 708 |
| Payments, two cores and G1 | bd6ffca1 | 2 | 101.3 (99 to 103) | 2.70 | 2.81 (2.7 to 3.2) | 2.15 | 95 | 1.3 | 6,382 to 6,445 | 78 | 720 |
| Payments, two cores and G1 | bd6ffca1 | 3 | 99.9 (99 to 101) | 2.17 | 2.16 (2.2 to 2.3) | 1.97 | 96 | 1.4 | 6,371 to 6,398 | 87 | 759 |
| Payments, AOT cache | 5a990681 | 2 | 99.0 (98 to 100) | 3.75 | 3.72 (3.3 to 3.7) | 2.73 | 94 | 1.6 | 6,304 to 6,312 | 74 | 735 |
| Payments, AOT cache | 5a990681 | 3 | 98.9 (95 to 102) | 3.67 | 3.56 (3.5 to 3.8) | 2.90 | 94 | 1.6 | 6,308 to 6,323 | 72 | 701 |
| Payments, AOT cache | bd6ffca1 | 1 | 95.7 (94 to 98) | 5.07 | 4.48 (3.9 to 4.7) | 2.99 | 94 | 1.0 | 6,315 to 6,336 | 199 | 696 |
| Payments, AOT cache | bd6ffca1 | 3 | 96.1 (93 to 99) | 4.26 | 4.00 (3.8 to 5.0) | 2.65 | 94 | 0.9 | 6,235 to 6,260 | 73 | 659 |
| Shop, AOT cache | 5a990681 | 1 | 100.9 (101 to 101) | 11.65 | 11.67 (11.3 to 13.2) | 9.34 | 96 | 8.6 | 14,768 to 14,792 | 273 | 133 |
| Shop, AOT cache | 5a990681 | 2 | 100.6 (99 to 102) | 10.03 | 10.04 (10.0 to 11.1) | 7.87 | 97 | 8.4 | 14,763 to 14,819 | 273 | 161 |
| Shop, AOT cache | 5a990681 | 3 | 100.7 (100 to 101) | 10.84 | 10.85 (10.5 to 10.9) | 7.95 | 96 | 8.7 | 14,794 to 14,841 | 273 | 161 |
| Shop, AOT cache | bd6ffca1 | 1 | 99.0 (98 to 101) | 11.21 | 11.19 (10.6 to 11.5) | 8.40 | 95 | 3.9 | 14,700 to 14,742 | 282 | 152 |
| Shop, AOT cache | bd6ffca1 | 2 | 100.1 (100 to 100) | 11.58 | 11.58 (10.8 to 11.6) | 8.02 | 96 | 3.8 | 14,719 to 14,726 | 282 | 152 |
| Shop, AOT cache | bd6ffca1 | 3 | 99.0 (99 to 99) | 10.63 | 10.61 (9.9 to 12.1) | 8.02 | 96 | 4.3 | 14,709 to 14,736 | 282 | 148 |
| Routes, AOT cache | 5a990681 | 1 | 98.9 (94 to 103) | 2.61 | 2.58 (2.4 to 2.9) | 1.71 | 97 | 1.1 | 2,712 to 2,719 | 34 | 785 |
| Routes, AOT cache | 5a990681 | 2 | 92.9 (90 to 95) | 3.65 | 2.86 (2.6 to 2.9) | 1.79 | 97 | 1.1 | 2,675 to 2,697 | 27 | 847 |
| Routes, AOT cache | 5a990681 | 3 | 100.5 (96 to 104) | 2.60 | 2.69 (2.6 to 2.7) | 1.77 | 94 | 1.1 | 2,736 to 2,767 | 27 | 893 |
| Routes, AOT cache | bd6ffca1 | 1 | 89.7 (88 to 91) | infinite | 2.55 (2.4 to 3.1) | 1.77 | 101 | 1.0 | 2,691 to 2,716 | 31 | 761 |
| Routes, AOT cache | bd6ffca1 | 2 | 93.1 (92 to 94) | 3.62 | 3.09 (2.7 to 3.2) | 1.91 | 101 | 0.9 | 2,692 to 2,709 | 29 | 759 |
| Routes, AOT cache | bd6ffca1 | 3 | 88.8 (87 to 93) | infinite | 2.01 (1.5 to 3.1) | 1.71 | 95 | 0.9 | 2,702 to 2,711 | 30 | 734 |

Five rows of payments are missing, because a round had only 385 s. Its seeders took either 71 to 93 s or 199 to 226 s, and we did not look for the cause. Four of nine were slow at 5a990681, and two of nine at bd6ffca1. Only one slow seeder left time for its starts.

In the first round of 5a990681, the lab logged an exit status of 137 for a start of payments. It did not mark the row as failed, so we take that for its own kill when the time was up. In that round the cores also waited 127 s in all for the host, against 1 to 28 s in the others.

In the third round of bd6ffca1, the starts of documents lost 2.9, 7.4 and 8.9 s, with the same entries that lost 4.4 to 5.8 s in the other two. We do not know why.

No single fix was timed. Nor were plain starts, latencies, AOT caches that a seeder trains, OpenTelemetry's agent, ZGC, the nodes, or G1 for any service but payments.

## The fixes after cd585b2e

Each fix's own file says what it costs by design. This is their cost together. The two commits took turns on an idle AMD EPYC of 32 cores, with two new seeders for each row and round, and three starts from each seeder. Every answer was checked.

```sh
fleetwarm lab compare --cores 2-31 --services payments,routes --shapes small,usual --skip 'routes usual' \
  --variant warm --seeders 2 --starts 3 --twins 3 --pair-seconds 8 --within 235
```

| Service | Commit | Steady speed, by round (%) | Lost, by its own speed (s) | Seeding (s) |
| --- | --- | --- | --- | --- |
| Payments, small | cd585b2e | 97.8, -, 93.6* | 4.25, -, 3.39* | 72, -, 83* |
| | 9ac57d25 | 99.7, 98.1, 98.6* | 3.71, 3.68, 3.47* | 78, 79, 85* |
| Payments, usual | cd585b2e | 103.2, 98.8, 100.0 | 2.07, 1.57, 1.92 | 124, 99, 152 |
| | 9ac57d25 | 103.9*, 102.4*, 101.1 | 1.73*, 1.75*, 1.74 | 76*, 82*, 86 |
| Routes, small | cd585b2e | 105.0, 107.0, 99.8 | 2.40, 1.55, 1.40 | 34, 46, 37 |
| | 9ac57d25 | 102.2, 103.0, 108.6 | 1.59, 1.89, 1.61 | 32, 33, 36 |

No cost shows beyond the spread between rounds. The other samples, and the nodes, were not timed.

The time ran out in five of the six rounds, for a seeder that took over 200 s, on both commits. A star marks a row with only one seeder, and a dash one with none. So the seeding times leave out the worst. [The seeder's plan](one-plan.md) has the likely cause.
